package aloof.rpc;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;

/** The threads that all connections of a process share. */
final class Loops {
  static {
    // Netty would take a stack trace for one buffer in 128, which a large load pays for.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  static final List<Thread> SOCKET_THREADS = new CopyOnWriteArrayList<>();

  /** A one-core machine has just one. */
  static final EventLoopGroup SOCKETS =
      loops("socket", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));

  /** Raft's sockets have their own, so a heartbeat waits behind no other traffic. */
  static final EventLoopGroup RAFT = loops("raft-socket", 1);

  /** Checks certificates, which takes a cold process milliseconds for each peer. */
  static final ScheduledExecutorService HANDSHAKES =
      Executors.newSingleThreadScheduledExecutor(named("handshake"));

  static final LoopClock CLOCK = new LoopClock(Iterables.concat(SOCKETS, List.of(HANDSHAKES)));

  /** For whatever may block. Each {@link Lane} limits what it takes. */
  static final Executor THREADS = Executors.newCachedThreadPool(named("call"));

  private Loops() {}

  private static EventLoopGroup loops(String name, int count) {
    ThreadFactory threads = named(name);
    ThreadFactory listed =
        loop -> {
          Thread thread = threads.newThread(loop);
          SOCKET_THREADS.add(thread);
          return thread;
        };
    return new MultiThreadIoEventLoopGroup(count, listed, NioIoHandler.newFactory());
  }

  /** Netty pools buffers only on threads of its own kind. */
  private static ThreadFactory named(String name) {
    return new DefaultThreadFactory(name, true);
  }
}
