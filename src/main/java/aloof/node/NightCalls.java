package aloof.node;

import aloof.chore.Night;
import aloof.proto.BundleSlice;
import aloof.proto.PieceFile;
import aloof.proto.PutRequest;
import aloof.proto.Question;
import aloof.proto.ShardRequest;
import aloof.proto.SliceCheckRequest;
import aloof.proto.SliceChecks;
import aloof.proto.WriteTicket;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Message;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Tells the {@link Night} of the calls that loads and runs make. The supplier never blocks. */
record NightCalls(Endpoint open, Night night, Supplier<CatalogView> views) implements Endpoint {
  private static final ImmutableSet<String> WITHOUT_RECORDS =
      ImmutableSet.of(BankCalls.CHECK.name(), BankCalls.JUDGE.name(), BankCalls.DAYS.name());

  @Override
  public <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
    boolean ofLoad = WITHOUT_RECORDS.contains(method.name());
    open.serve(
        method,
        (caller, request) -> {
          Supplier<R> work = () -> handler.apply(caller, request);
          return switch (request) {
            case ShardRequest step when isForLists(step) -> night.duringRun(work);
            case PutRequest put when isOfLoad(put) ->
                night.duringLoad(bytes(put.getFilesList()), work);
            case SliceCheckRequest check -> night.duringLoad(bytes(check), work);
            case SliceChecks checks ->
                night.duringLoad(
                    checks.getChecksList().stream().mapToLong(NightCalls::bytes).sum(), work);
            default -> ofLoad ? night.duringLoad(0, work) : work.get();
          };
        });
  }

  /** Scores and explanations come all day, and each is short. */
  private static boolean isForLists(ShardRequest step) {
    return step.getStepCase() != ShardRequest.StepCase.STEP_NOT_SET
        && !step.getForget()
        && step.getQuestion().getRun() != 0
        && step.getQuestion().getMethod() != Question.Method.SCORE;
  }

  /** A load that is not quick lasts long enough for the node to hear of its ticket. */
  private boolean isOfLoad(PutRequest put) {
    return put.getQuick()
        || (put.getFilesCount() > 0
            && views.get().head().getOpenTicketsList().stream()
                .filter(ticket -> !ticket.getKey().isEmpty())
                .map(WriteTicket::getNumber)
                .anyMatch(number -> number == put.getFiles(0).getRef().getTicket()));
  }

  private static long bytes(SliceCheckRequest check) {
    return bytes(check.getSlicesList().stream().map(BundleSlice::getFile).toList());
  }

  private static long bytes(List<PieceFile> files) {
    return files.stream().mapToLong(file -> file.getRef().getBytes()).sum();
  }
}
