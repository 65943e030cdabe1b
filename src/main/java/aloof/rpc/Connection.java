package aloof.rpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** What every socket gets beneath gRPC: its byte count, its peer's name and a watch for silence. */
final class Connection extends ChannelInboundHandlerAdapter {
  /** All sockets of a process share a few threads, and a one-core machine has just one. */
  static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          Thread.ofPlatform().daemon().name("socket-", 0).factory(),
          NioIoHandler.newFactory());

  /** Runs handlers and callbacks, which may block. */
  static final Executor CALLS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("call-", 0).factory());

  /** Fixed, since gRPC would otherwise tune it with a ping after nearly every small message. */
  static final int WINDOW_BYTES = 8 << 20;

  private final Meter meter = new Meter();
  private final Traffic traffic;
  private volatile Caller peer = Traffic.STRANGER;

  private Connection(Traffic traffic) {
    this.traffic = traffic;
  }

  /** Equips a new socket, before gRPC adds its own handlers, and returns the socket's meter. */
  static Meter equip(Channel socket, Traffic traffic) {
    Connection connection = new Connection(traffic);
    socket.pipeline().addFirst(connection.meter, new SilenceWatch(), connection);
    return connection.meter;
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
        peer = Credentials.callerOf(tls.engine().getSession());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    traffic.closed(meter);
    super.channelInactive(context);
  }
}
