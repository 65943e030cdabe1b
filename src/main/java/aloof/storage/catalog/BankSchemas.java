package aloof.storage.catalog;

import aloof.model.Pseudonyms;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogSchemas;
import aloof.proto.PieceRef;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaMessage;
import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The part of the {@link Catalog} that says which columns each piece has, and which ones a load
 * must have.
 *
 * <p>From the bank's word that it is ready for a version, the ledger may put that version in force
 * at any moment. So from then on, until the bank hears the outcome, a load needs the features of
 * both versions.
 */
public final class BankSchemas {
  /** The columns of the tombstones that an undo or a compaction writes. */
  public static final int NO_COLUMNS = -1;

  private BankSchemas() {}

  /** See {@link PieceRef#getColumns}. */
  public static Schema columns(CatalogHead head, int number) {
    return Schema.from(stored(head, number)).with(pseudonyms(head));
  }

  /** The same, without the cost of checking it. */
  public static SchemaMessage stored(CatalogHead head, int number) {
    return number <= 0 ? head.getSchema() : head.getSchemas().getColumns(number - 1);
  }

  public static Schema inForce(CatalogHead head) {
    return Schema.from(storedInForce(head)).with(pseudonyms(head));
  }

  public static SchemaMessage storedInForce(CatalogHead head) {
    CatalogSchemas schemas = head.getSchemas();
    return schemas.hasInForce() ? schemas.getInForce().getSchema() : head.getSchema();
  }

  public static Pseudonyms pseudonyms(CatalogHead head) {
    return Pseudonyms.of(head.getSchemas().getPseudonymKey(), head.getSchemas().getKeyMadeAt());
  }

  /** Whether the bank was emptied, and would now store its own ids where it had hidden them. */
  public static boolean hasLostPseudonyms(CatalogHead head) {
    return head.getSchemas().getHadPseudonyms() && !pseudonyms(head).areOn();
  }

  /** The features that a load must have. */
  public static Schema required(CatalogHead head) {
    return head.getSchemas().getReady() ? wanted(head) : inForce(head);
  }

  /** Those in force, and then the new ones of a version that the bank has agreed to. */
  public static Schema wanted(CatalogHead head) {
    return head.getSchemas().hasAgreed()
        ? inForce(head).with(Schema.from(head.getSchemas().getAgreed().getSchema()))
        : inForce(head);
  }

  /** Each command may come twice, or late. */
  static void apply(SchemaChange command, CatalogHead head, CatalogHead.Builder next) {
    CatalogSchemas.Builder schemas = next.getSchemasBuilder();
    if (command.hasFollow() && command.getEra() > schemas.getEra()) {
      schemas.setEra(command.getEra()).setSettled(0);
    }
    if (command.getEra() != schemas.getEra()
        && !command.hasPseudonymKey()
        && !command.hasKeyMadeAt()
        && !command.hasHadPseudonyms()) {
      throw new Refusal("The ledger was restored from a backup meanwhile. Try again.");
    }
    switch (command.getKindCase()) {
      case FOLLOW -> follow(command.getFollow(), schemas);
      case AGREE -> agree(command.getAgree(), head, schemas);
      case READY -> {
        if (command.getReady().getVersion() == schemas.getAgreed().getVersion()
            && command.getReady().getPosition() >= schemas.getLastLacking()) {
          schemas.setReady(true);
        }
      }
      case PSEUDONYM_KEY -> usePseudonyms(command.getPseudonymKey(), head, schemas);
      case KEY_MADE_AT ->
          schemas.setKeyMadeAt(Math.max(schemas.getKeyMadeAt(), command.getKeyMadeAt()));
      case HAD_PSEUDONYMS -> schemas.setHadPseudonyms(true);
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
  }

  /** A load takes the key when it begins, so none may have begun without it. */
  private static void usePseudonyms(
      ByteString key, CatalogHead head, CatalogSchemas.Builder schemas) {
    if (!schemas.getPseudonymKey().isEmpty()) {
      return;
    }
    if (key.size() != Pseudonyms.KEY_BYTES) {
      throw new Refusal("A key for pseudonyms has 32 bytes.");
    }
    if (head.getNewestBegun() > 0 || head.getRestoring()) {
      throw tooLateForPseudonyms();
    }
    if (head.getOpenTicketsCount() > 0) {
      throw new Refusal("A load is under way. Stop it, and turn pseudonyms on again.");
    }
    schemas.setPseudonymKey(key).setKeyMadeAt(head.getPosition());
  }

  public static Refusal tooLateForPseudonyms() {
    return new Refusal(
        "Pseudonyms can be turned on only before a bank's first load, since its snapshots, verdicts and logs name its records as they were stored.");
  }

  private static void follow(SchemaChange.Follow follow, CatalogSchemas.Builder schemas) {
    if (follow.getSettled() > schemas.getSettled()) {
      schemas.setSettled(follow.getSettled()).clearAgreed().clearAgreedBy().clearReady();
    } else if (!follow.getLate() || follow.getSettled() < schemas.getSettled()) {
      return;
    }
    if (follow.hasInForce()) {
      schemas.setInForce(follow.getInForce());
    }
    if (!follow.getFormer().isEmpty() && !schemas.getFormerList().contains(follow.getFormer())) {
      schemas.addFormer(follow.getFormer());
    }
  }

  private static void agree(
      SchemaChange.Agree agree, CatalogHead head, CatalogSchemas.Builder schemas) {
    if (agree.getVersion().getVersion() != schemas.getSettled() + 1) {
      throw new Refusal(notAnnounced(agree.getVersion().getVersion()));
    }

    if (!schemas.hasAgreed()) {
      schemas
          .setAgreed(agree.getVersion())
          .setAgreedBy(agree.getBy())
          .setLastLacking(head.getPosition());
    }
  }

  public static String notAnnounced(int version) {
    return "Version " + version + " of the schema is not the announced one.";
  }

  /** The commit with its columns' number in its pieces and receipt. Refuses rows that don't fit. */
  static CatalogCommand.Commit admit(
      CatalogCommand.Commit commit, CatalogHead head, CatalogHead.Builder next) {
    if (hasLostPseudonyms(head)) {
      throw new Refusal(
          "This bank has lost the key of its pseudonyms. Restore it, or make a new key with aloof pseudonyms --on.");
    }
    CatalogCommand.Commit.Builder numbered = commit.toBuilder();
    if (commit.hasColumns()) {
      int number = number(commit.getColumns(), head, next);
      numbered.getReceiptBuilder().setColumns(number);
      numbered.getWrittenBuilder().getPiecesBuilderList().forEach(ref -> ref.setColumns(number));
    }
    if (head.hasSchemas() && !commit.getReceipt().getDeletion()) {
      numbered.getWritten().getPiecesList().stream()
          .map(PieceRef::getColumns)
          .filter(number -> number != NO_COLUMNS)
          .distinct()
          .forEach(number -> check(columns(next.build(), number), commit, head, next));
    }
    return numbered.build();
  }

  private static void check(
      Schema columns, CatalogCommand.Commit commit, CatalogHead head, CatalogHead.Builder next) {
    List<String> missing = columns.lacks(required(head));
    if (!missing.isEmpty()) {
      throw new Refusal(
          (commit.getReceipt().getUndoes() > 0
                  ? "The undo would bring back records without '%s', which the schema now needs."
                  : "The schema has changed, and now needs '%s'. Nothing was stored: load again.")
              .formatted(missing.getFirst()));
    }
    List<String> lax = columns.laxerThan(required(head));
    if (!lax.isEmpty() && commit.getReceipt().getUndoes() == 0) {
      throw new Refusal(
          "The schema has changed, and '%s' may no longer be empty. Nothing was stored: load again."
              .formatted(lax.getFirst()));
    }
    // An undo brings back rows of any age, so its nodes have looked at the values themselves.
    for (String feature : lax) {
      if (commit.getEmptyFeaturesList().contains(feature)) {
        throw new Refusal(
            "The undo would bring back records with an empty '%s', for which the schema now has no stand-in."
                .formatted(feature));
      }
    }
    CatalogSchemas schemas = head.getSchemas();
    Optional<String> unfit =
        schemas.hasAgreed()
            ? tooLarge(columns, commit, Schema.from(schemas.getAgreed().getSchema()))
            : Optional.empty();
    tooLarge(columns, commit, inForce(head))
        .or(() -> unfit.filter(_ -> schemas.getReady()))
        .ifPresent(
            feature -> {
              throw new Refusal(
                  (commit.getReceipt().getUndoes() > 0
                          ? "The undo would bring back a value of '%s' that the new schema puts past the limit of 1e30."
                          : "The new schema puts a value of '%s' past the limit of 1e30. Nothing was stored.")
                      .formatted(feature));
            });
    if (unfit.isPresent()
        || !columns.lacks(wanted(head)).isEmpty()
        || !columns.laxerThan(wanted(head)).isEmpty()) {
      next.getSchemasBuilder().setLastLacking(head.getPosition() + 1);
    }
  }

  /** A feature of the version that the rows were not checked against, and that refuses a value. */
  private static Optional<String> tooLarge(
      Schema columns, CatalogCommand.Commit commit, Schema version) {
    Set<Schema.Feature> checked = Set.copyOf(columns.features());
    return version.features().stream()
        .filter(feature -> !checked.contains(feature))
        .filter(feature -> !admitsUpTo(feature, commit.getLargestOrDefault(feature.name(), 0)))
        .map(Schema.Feature::name)
        .findFirst();
  }

  /** Whether the feature admits every value of at most this magnitude. */
  public static boolean admitsUpTo(Schema.Feature feature, double size) {
    return feature.admits(size) && feature.admits(-size);
  }

  private static int number(SchemaMessage columns, CatalogHead head, CatalogHead.Builder next) {
    if (columns.equals(head.getSchema())) {
      return 0;
    }
    if (columns.getNamesCount() != columns.getScalesCount()
        || Schema.from(columns).textIds() != head.getSchema().getTextIds()) {
      throw new Refusal("The load's columns are no schema of this bank.");
    }
    if (!head.getSchemas().getColumnsList().contains(columns)) {
      next.getSchemasBuilder().addColumns(columns);
    }
    return next.getSchemas().getColumnsList().indexOf(columns) + 1;
  }
}
