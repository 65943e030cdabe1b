package aloof.rpc;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * What every socket gets beneath TLS: its byte count, its peer's name, and an end as soon as either
 * side's certificate is outdated.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** Beyond this, what is to be sent waits in the {@link Outbox}, where it takes no more memory. */
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(32 << 10, 64 << 10);

  /** Each arena keeps the buffers of its largest burst, and Netty's default is two a core. */
  private static final ByteBufAllocator BUFFERS =
      new PooledByteBufAllocator(true, 1, 2, 8192, 8, 256, 64, true);

  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(512, 2048, 256 << 10);

  private final Meter meter;
  private final Traffic traffic;
  private final Credentials credentials;
  private volatile Caller peer = Traffic.STRANGER;
  private Runnable unwatch = () -> {};

  /** Read before the handshake, so it is never newer than the one that the peer gets. */
  private final KeyChain presented;

  private Connection(Meter meter, Traffic traffic, Credentials credentials) {
    this.meter = meter;
    this.traffic = traffic;
    this.credentials = credentials;
    presented = credentials.own();
  }

  /** Equips a new socket, which TLS and a wire then follow. */
  static void equip(Channel socket, Meter meter, Traffic traffic, Credentials credentials) {
    socket
        .config()
        .setAllocator(BUFFERS)
        .setWriteBufferWaterMark(UNSENT)
        .setRecvByteBufAllocator(READS);
    // An idle connection to a machine that has gone would otherwise stay for good.
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    socket.pipeline().addLast(meter, new Connection(meter, traffic, credentials));
  }

  /** The certificates of the peer of a finished handshake. */
  static List<X509Certificate> chainOf(Channel socket) {
    return Credentials.chainOf(socket.pipeline().get(SslHandler.class).engine().getSession());
  }

  /** Closes a socket beneath TLS, which would wait to take its leave. From any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing can't fail in a way that matters.
  static void cut(Channel socket) {
    ChannelHandlerContext beneath = socket.pipeline().context(Connection.class);
    if (beneath != null) {
      beneath.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws Exception {
    traffic.opened(meter, () -> peer);
    super.channelActive(context);
  }

  /** Takes up the watch over a socket whose handshake has ended. */
  static void identify(Channel socket) {
    if (socket.isActive()) {
      socket.pipeline().get(Connection.class).watch(socket, chainOf(socket));
    }
  }

  /** Commands are checked at each call. A renewed server reconnects, so that peers see it is. */
  private void watch(Channel socket, List<X509Certificate> chain) {
    peer = Subject.of(chain.getFirst()).caller();

    unwatch =
        credentials.onChange(
            () -> {
              if (!presented.equals(credentials.own())
                  || (peer.role().serves() && credentials.withdrawn(chain).isPresent())) {
                cut(socket);
              }
            });
    // A resumed session skips the trust manager.
    if (!presented.equals(credentials.own())
        || (peer.role().serves() && credentials.refusal(chain).isPresent())) {
      cut(socket);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    traffic.closed(meter);
    unwatch.run();
    super.channelInactive(context);
  }
}
