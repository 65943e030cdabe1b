package aloof.gateway;

import aloof.proto.CatalogHead;
import aloof.proto.SchemaMessage;
import aloof.proto.SchemaVersion;
import aloof.storage.catalog.BankSchemas;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.function.BooleanSupplier;

/** Which versions of the schema a bank takes without a further word of its auditors. */
record SchemaConsent(String bank, BooleanSupplier agreesToAny) {
  /** A restored ledger uses numbers again. */
  private static final Comparator<SchemaVersion> BY_AGE =
      Comparator.comparingLong(SchemaVersion::getEra).thenComparingInt(SchemaVersion::getVersion);

  /** Whether its records may leave under a version that is in force, or has been. */
  boolean covers(SchemaVersion version, CatalogHead head) {
    SchemaMessage schema = version.getSchema();
    return !version.getUnaskedList().contains(bank)
        || agreesToAny.getAsBoolean()
        || schema.equals(head.getSchema())
        || schema.equals(BankSchemas.storedInForce(head))
        || head.getSchemas().getFormerList().contains(digest(schema));
  }

  /**
   * Whether its loads go over to the ledger's version. They don't go back with a restored ledger,
   * since their sources have moved on, and would lose features or have them swapped.
   */
  boolean follows(SchemaVersion inForce, CatalogHead head) {
    return inForce.getSchema().equals(BankSchemas.storedInForce(head))
        || (covers(inForce, head) && BY_AGE.compare(inForce, head.getSchemas().getInForce()) >= 0);
  }

  /**
   * Whether its policy agrees to an announced version. A restored ledger may announce again what
   * the bank has long moved on from.
   */
  boolean takes(SchemaVersion announced, CatalogHead head) {
    long era = head.getSchemas().getEra();
    SchemaVersion own = head.getSchemas().getInForce();
    boolean outdated =
        announced.getSince() < era
            && own.getEra() < era
            && announced.getVersion() < own.getVersion();
    return agreesToAny.getAsBoolean() && !outdated;
  }

  static ByteString digest(SchemaMessage schema) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(schema.toByteArray()).asBytes());
  }
}
