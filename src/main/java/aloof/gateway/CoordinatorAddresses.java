package aloof.gateway;

import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.raft.ValueMachine;
import aloof.raft.membership.RaftConfig;
import aloof.raft.membership.Seats;
import aloof.rpc.Method;
import aloof.rpc.Role;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where the coordinators have moved to, as the bank's link last said. It is replicated, so that it
 * outlasts restarts and reaches a node that takes over.
 */
public final class CoordinatorAddresses extends ValueMachine {
  public static final String NAME = "coordinators";

  public static final Method<Empty, Seating> READ =
      new Method<>(
          "gateway.Coordinators",
          Empty.getDefaultInstance(),
          Seating.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern ADDRESS =
      Pattern.compile("([A-Za-z0-9.-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}]):[0-9]{1,5}");

  private final ReplicatedLog log;
  private final List<String> configured;
  private volatile Seating told = Seating.getDefaultInstance();

  CoordinatorAddresses(ReplicatedLog log, List<String> configured) {
    super(NAME);
    this.log = log;
    this.configured = configured;
  }

  Seating told() {
    return told;
  }

  /**
   * Those that have moved. For the rest a bank's config may have other addresses, as behind NAT.
   */
  public static List<SeatHolder> moved(Seating seating) {
    return seating.getHoldersList().stream().filter(holder -> holder.getSince() > 0).toList();
  }

  /**
   * The config's addresses always count, so that editing it helps a bank that missed every move.
   */
  List<String> addresses() {
    return Stream.concat(moved(told).stream().map(SeatHolder::getAddress), configured.stream())
        .distinct()
        .toList();
  }

  /**
   * @param fromLeader whether to take it whatever its version, since a restored ledger counts anew
   */
  void note(Seating seating, boolean fromLeader) {
    if (seating.getHoldersCount() > RaftConfig.MOST_MEMBERS
        || !moved(seating).stream()
            .map(SeatHolder::getAddress)
            .allMatch(CoordinatorAddresses::isAddress)) {
      throw new Refusal("The coordinators sent addresses that can't be dialed.");
    }
    Seating next = withMovesOf(told, seating);
    if (fromLeader ? !next.equals(told) : isLater(next)) {
      log.submit(this, FeatureLevel.SECOND, next.toByteString(), WRITE_TIMEOUT);
    }
  }

  private boolean isLater(Seating seating) {
    return !Seats.areApart(seating.getFounding(), told.getFounding())
        && seating.getVersion() > told.getVersion();
  }

  /** A restored ledger begins where its coordinators are, and doesn't know that they once moved. */
  private static Seating withMovesOf(Seating earlier, Seating now) {
    Seating.Builder marked = now.toBuilder();
    for (SeatHolder.Builder holder : marked.getHoldersBuilderList()) {
      moved(earlier).stream()
          .filter(move -> holder.getSince() == 0 && move.getAddress().equals(holder.getAddress()))
          .forEach(move -> holder.setSince(move.getSince()));
    }
    return marked.build();
  }

  private static boolean isAddress(String text) {
    try {
      return ADDRESS.matcher(text).matches()
          && URI.create("//" + HostAndPort.fromString(text)).getHost() != null;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  @Override
  public ByteString save() {
    return told.toByteString();
  }

  /** Machines that have met a ledger stay with it: the backup's may be another, as in a drill. */
  @Override
  public ByteString merge(ByteString backup) {
    Seating saved = Stored.parse(Seating.parser(), backup);
    if (told.getVersion() == 0 && told.getHoldersCount() > 0) {
      return withMovesOf(saved, told).toByteString();
    }
    return isLater(saved) ? backup : save();
  }

  @Override
  public void restore(ByteString saved) {
    told = Stored.parse(Seating.parser(), saved);
  }
}
