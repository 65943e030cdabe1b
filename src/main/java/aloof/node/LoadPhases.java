package aloof.node;

import aloof.proto.CatalogCommand;
import aloof.proto.Phase;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCalls;
import aloof.timeline.Recorder;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.Message;
import java.util.function.BiFunction;

/** Times the calls that loads make, for the timeline of the night that follows them. */
record LoadPhases(Endpoint open, Recorder recorder) implements Endpoint {
  private static final ImmutableMap<String, Phase> PHASES =
      ImmutableMap.of(
          BankCalls.PUT.name(), Phase.LOAD_STORING,
          BankCalls.CHECK.name(), Phase.LOAD_CHECKING,
          BankCalls.CHECK_SLICES.name(), Phase.LOAD_CHECKING,
          BankCalls.PASS_SLICES.name(), Phase.LOAD_CHECKING,
          BankCalls.JUDGE.name(), Phase.LOAD_CHECKING,
          BankCalls.DAYS.name(), Phase.LOAD_EXPIRY,
          BankCalls.COMMAND.name(), Phase.LOAD_COMMITTING);

  @Override
  public <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
    Phase phase = PHASES.get(method.name());
    open.serve(
        method,
        (caller, request) ->
            phase == null || isUpkeep(request)
                ? handler.apply(caller, request)
                : recorder.duringLoad(phase, () -> handler.apply(caller, request)));
  }

  private static boolean isUpkeep(Message request) {
    return request instanceof CatalogCommand command
        && !(command.hasBegin() || command.hasCommit() || command.hasExpire());
  }
}
