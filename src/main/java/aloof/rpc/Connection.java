package aloof.rpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.util.ResourceLeakDetector;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * What every socket gets beneath gRPC: its byte count, its peer's name, a watch for silence, and an
 * end as soon as either side's certificate is outdated.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  static final List<Thread> LOOP_THREADS = new CopyOnWriteArrayList<>();

  /** All sockets of a process share a few threads, and a one-core machine has just one. */
  static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          Connection::loopThread,
          NioIoHandler.newFactory());

  static final LoopClock CLOCK = new LoopClock(LOOPS);

  /** Runs handlers and callbacks, which may block. */
  static final Executor CALLS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("call-", 0).factory());

  /** Fixed, since gRPC would otherwise tune it with a ping after nearly every small message. */
  static final int WINDOW_BYTES = 8 << 20;

  /**
   * With Netty's default, a large message goes through all of TLS and a system call each 32 KiB.
   */
  private static final WriteBufferWaterMark WRITE_BATCH =
      new WriteBufferWaterMark(128 << 10, 512 << 10);

  static {
    // Netty would take a stack trace for one buffer in 128, which a large load pays for.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final Meter meter = new Meter();
  private final Traffic traffic;
  private final Credentials credentials;
  private volatile Caller peer = Traffic.STRANGER;
  private Runnable unwatch = () -> {};

  /** Read before the handshake, so it is never newer than the one that the peer gets. */
  private final KeyChain presented;

  private Connection(Traffic traffic, Credentials credentials) {
    this.traffic = traffic;
    this.credentials = credentials;
    presented = credentials.own();
  }

  /** Equips a new socket, before gRPC adds its own handlers, and returns the socket's meter. */
  static Meter equip(Channel socket, Traffic traffic, Credentials credentials) {
    Connection connection = new Connection(traffic, credentials);
    socket.config().setWriteBufferWaterMark(WRITE_BATCH);
    socket.pipeline().addFirst(connection.meter, new SilenceWatch(), connection);
    return connection.meter;
  }

  /** Closes a socket beneath gRPC, which would wait for its streams to end. */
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

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (peer.equals(Traffic.STRANGER)) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      if (tls != null && tls.handshakeFuture().isSuccess()) {
        watch(context.channel(), Credentials.chainOf(tls.engine().getSession()));
      }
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

  private static Thread loopThread(Runnable loop) {
    Thread thread =
        Thread.ofPlatform().daemon().name("socket-" + LOOP_THREADS.size()).unstarted(loop);
    LOOP_THREADS.add(thread);
    return thread;
  }
}
