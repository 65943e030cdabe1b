package aloof.web.state;

import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.proto.AccountsCommand;
import aloof.proto.AccountsState;
import aloof.proto.HttpsConfig;
import aloof.proto.StoredToken;
import aloof.proto.TokenRevocation;
import aloof.raft.FeatureLevel;
import aloof.raft.StateMachine;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bank's tokens, by hash. Tokens and revocations are two sets that only grow, so a command that
 * is committed twice or late can't bring a revoked token back.
 */
public final class Accounts implements StateMachine {
  public static final String NAME = "accounts";
  public static final int MAX_TOKENS = 10_000;

  private static final ByteString OUTDATED = ByteString.copyFromUtf8("outdated");

  /**
   * Comes from the config file and not the log, so a bank that lost all tokens can name another.
   */
  private final StoredToken first;

  private final Map<String, StoredToken> tokens = new LinkedHashMap<>();
  private final Map<String, TokenRevocation> revocations = new LinkedHashMap<>();

  private List<String> carriedOver = List.of();
  private int level = FeatureLevel.SUPPORTED;

  /** Kept, since the gateway asks for them ten times a second. */
  private @Nullable List<Long> revokedIds;

  Accounts(HttpsConfig config) {
    first = Tokens.first(config);
  }

  public synchronized Optional<Account> byHash(String hash) {
    return Optional.ofNullable(hash.equals(first.getHash()) ? first : tokens.get(hash))
        .map(this::describe);
  }

  public synchronized Optional<String> hashOf(String id) {
    return stored()
        .map(StoredToken::getHash)
        .filter(hash -> Account.idOf(hash).equals(id))
        .findFirst();
  }

  /** Oldest first, revoked and expired ones included. */
  public synchronized List<Account> all() {
    return stored().map(this::describe).toList();
  }

  private Stream<StoredToken> stored() {
    return Stream.concat(Stream.of(first), tokens.values().stream())
        .filter(token -> !token.getHash().isEmpty());
  }

  private Account describe(StoredToken token) {
    TokenRevocation recovered = revocations.get(Account.idOf(token.getHash()));
    return Account.of(token, null, revocations.getOrDefault(token.getHash(), recovered));
  }

  synchronized int revocationCount() {
    return revocations.size();
  }

  /** The ids as numbers, in rising order. */
  synchronized List<Long> revokedIds() {
    if (revokedIds == null) {
      revokedIds =
          revocations.keySet().stream()
              // A config may name anything as the first token's hash.
              .filter(hash -> hash.chars().allMatch(HexFormat::isHexDigit))
              .map(hash -> HexFormat.fromHexDigitsToLong(Account.idOf(hash)))
              .distinct()
              .sorted()
              .toList();
    }
    return revokedIds;
  }

  @Override
  public String name() {
    return NAME;
  }

  /** Answers with nothing, unless a revocation has overtaken the command. */
  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    AccountsCommand command = Stored.parse(AccountsCommand.parser(), bytes);
    if (command.hasRevocationsSeen()
        && command.getRevocationsSeen() != revocations.size()
        && !isRepeat(command)) {
      return OUTDATED;
    }
    revokedIds = null;
    switch (command.getKindCase()) {
      case CREATE -> {
        StoredToken token = command.getCreate();
        if (tokens.size() >= MAX_TOKENS && !tokens.containsKey(token.getHash())) {
          throw new Refusal("A bank can issue at most 10,000 tokens.");
        }
        tokens.putIfAbsent(token.getHash(), token);
      }
      case REVOKE -> revocations.putIfAbsent(command.getRevoke().getHash(), command.getRevoke());
      case RECOVERED ->
          command
              .getRecovered()
              .getRevocationsList()
              .forEach(lost -> revocations.putIfAbsent(lost.getHash(), lost));
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    return ByteString.EMPTY;
  }

  private boolean isRepeat(AccountsCommand command) {
    return command.hasCreate()
        ? tokens.containsKey(command.getCreate().getHash())
        : revocations.containsKey(command.getRevoke().getHash());
  }

  @Override
  public synchronized ByteString save() {
    return AccountsState.newBuilder()
        .setVersion(Stored.FORMAT)
        .addAllTokens(tokens.values())
        .addAllRevocations(revocations.values())
        .addAllCarriedOver(carriedOver)
        .build()
        .toByteString();
  }

  /**
   * Tokens of the emptied bank are dropped: it may have issued them to a revoked key. Release 0.2.0
   * kept them, and the replay of its restores must too.
   */
  @Override
  public synchronized ByteString merge(ByteString backup) {
    AccountsState old = Stored.parse(AccountsState.parser(), backup);
    AccountsState.Builder merged = old.toBuilder().addAllRevocations(revocations.values());
    if (level < FeatureLevel.THIRD) {
      Set<String> saved = Set.copyOf(Lists.transform(old.getTokensList(), StoredToken::getHash));
      merged
          .addAllTokens(tokens.values())
          .addAllCarriedOver(Sets.difference(tokens.keySet(), saved));
    }
    return merged.build().toByteString();
  }

  /**
   * Only release 0.3.0 raises the level to the third. It had dropped those tokens in its replay,
   * after which nobody could see or revoke them, so they must not come back.
   */
  @Override
  public synchronized void atLevel(int level) {
    this.level = level;
    if (level == FeatureLevel.THIRD) {
      carriedOver.forEach(tokens::remove);
    }
    if (level >= FeatureLevel.THIRD) {
      carriedOver = List.of();
    }
  }

  @Override
  public synchronized void restore(ByteString saved) {
    AccountsState state = Stored.parse(AccountsState.parser(), saved);
    Stored.checkFormat(state.getVersion());
    tokens.clear();
    revocations.clear();
    carriedOver = state.getCarriedOverList();
    revokedIds = null;
    state.getTokensList().forEach(token -> tokens.put(token.getHash(), token));
    state.getRevocationsList().forEach(revoked -> revocations.put(revoked.getHash(), revoked));
  }
}
