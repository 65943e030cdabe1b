package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCalls;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** Counts what each machine serves. A call that is being answered stands for a thread. */
final class ServedCalls {
  static final class Tally {
    final Multiset<Method<?, ?>> calls = HashMultiset.create();
    final Multiset<Method<?, ?>> replyBytes = HashMultiset.create();
    int mostAtOnce;
    private int atOnce;
  }

  /** These machines refuse calls for files, as a restarted bank's do until it has its link. */
  final Set<String> refusing = new HashSet<>();

  private final Map<String, Tally> tallies = new HashMap<>();

  Tally of(String machine) {
    return tallies.computeIfAbsent(machine, _ -> new Tally());
  }

  void clear() {
    tallies.clear();
  }

  Endpoint watch(String machine, Endpoint endpoint) {
    return new Endpoint() {
      @Override
      public <Q extends Message, R extends Message> void serve(
          Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
        endpoint.serve(
            method,
            (caller, request) -> {
              Tally tally = of(machine);
              tally.calls.add(method);
              if (refusing.contains(machine)
                  && Set.of(BankCalls.SLICES, BankCalls.FETCH).contains(method)) {
                throw new Unavailable(machine + " has restarted.");
              }
              tally.mostAtOnce = Math.max(tally.mostAtOnce, ++tally.atOnce);
              try {
                R reply = handler.apply(caller, request);
                tally.replyBytes.add(method, reply.getSerializedSize());
                return reply;
              } finally {
                tally.atOnce--;
              }
            });
      }
    };
  }
}
