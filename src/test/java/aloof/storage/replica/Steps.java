package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.PutRequest;
import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCalls;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.protobuf.Message;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Counts the steps of storage work, and can strike between two of them. A step is a change to a
 * disk, a request sent, or a request handled but not yet answered.
 */
final class Steps {
  private static final Set<String> DISK_CHANGES =
      Set.of("write", "overwrite", "sync", "rename", "delete", "syncFolder");
  private static final Set<Method<?, ?>> CALLS =
      Set.of(
          BankCalls.COMMAND,
          BankCalls.PUT,
          BankCalls.CHECK,
          BankCalls.CHECK_SLICES,
          BankCalls.PASS_SLICES,
          BankCalls.UNDO);

  final List<String> taken = new ArrayList<>();

  /** The bytes of the requests that each process has sent, with pieces at their stored size. */
  final Multiset<String> sentBytes = HashMultiset.create();

  final Multiset<Object> calls = HashMultiset.create();
  final Multiset<String> callers = HashMultiset.create();

  /** The commands to the catalog that are held up on their way, so that their calls fail. */
  Predicate<CatalogCommand> withhold = _ -> false;

  final List<CatalogCommand> withheld = new ArrayList<>();

  /** These machines take a minute over each step's request, and answer all else at once. */
  final Set<String> slow = new HashSet<>();

  /** The machine on the host of every client. */
  String local = "";

  private int strikeAt = -1;
  private Consumer<SimProcess> fault;

  /**
   * Counts anew. The process that has just taken that step waits a second, unless the fault crashes
   * it.
   */
  void strikeAfter(int step, Consumer<SimProcess> fault) {
    taken.clear();
    this.strikeAt = step;
    this.fault = fault;
  }

  void beforeNext(Predicate<CatalogCommand> kind, Runnable event) {
    withhold =
        command -> {
          if (kind.test(command)) {
            withhold = _ -> false;
            event.run();
          }
          return false;
        };
  }

  boolean struck() {
    return taken.size() >= strikeAt;
  }

  void disarm() {
    strikeAt = -1;
  }

  private static int size(Message request) {
    return request instanceof PutRequest put
        ? put.getFilesList().stream().mapToInt(file -> file.getRef().getBytes()).sum()
        : request.getSerializedSize();
  }

  @SuppressWarnings("unchecked")
  <T> T watch(Class<T> type, T target, SimProcess process) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (method.getName().equals("serve") && CALLS.contains(arguments[0])) {
            var handler = (BiFunction<Caller, Object, Object>) arguments[1];
            boolean ofStore = !BankCalls.COMMAND.equals(arguments[0]);
            arguments[1] =
                (BiFunction<Caller, Object, Object>)
                    (caller, request) -> {
                      if (ofStore && slow.contains(process.name())) {
                        process.sleep(Duration.ofMinutes(1));
                      }
                      return take("handle", process, handler.apply(caller, request));
                    };
          }
          if (method.getName().equals("isLocal")) {
            return arguments[0].equals(local);
          }
          if (method.getName().equals("call")) {
            if (arguments[2] instanceof CatalogCommand command && withhold.test(command)) {
              withheld.add(command);
              return CompletableFuture.failedFuture(new Unavailable("The link is down."));
            }
            calls.add(arguments[1]);
            callers.add(process.name());
            sentBytes.add(process.name(), size((Message) arguments[2]));
          }
          try {
            Object result = method.invoke(target, arguments);
            if (DISK_CHANGES.contains(method.getName())) {
              return take(method.getName(), process, result);
            }
            return method.getName().equals("call") && CALLS.contains(arguments[1])
                ? take(((Method<?, ?>) arguments[1]).name(), process, result)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private Object take(String step, SimProcess process, Object result) {
    taken.add(step);
    if (taken.size() == strikeAt) {
      fault.accept(process);
      // A crashed process's task never wakes.
      process.sleep(Duration.ofSeconds(1));
    }
    return result;
  }
}
