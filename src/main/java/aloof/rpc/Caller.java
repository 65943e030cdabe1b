package aloof.rpc;

import java.util.stream.Stream;

/**
 * Who a verified certificate names. The bank is empty for coordinators and operators.
 *
 * <p>The keys of a site's own folder may do more than those that it gives out in the same roles.
 * Only their names tell them apart, so no key is given out under one of these. Earlier releases
 * gave out any name, but none with a colon.
 */
public record Caller(Role role, String bank, String name) {
  /** The key with which a site's own folder gives most commands. */
  public static Caller ownClient(String site) {
    return site.isEmpty()
        ? new Caller(Role.OPERATOR, site, "operator")
        : new Caller(Role.CLIENT, site, site + "-client");
  }

  /** Only a trial's folder has it. */
  public static Caller ownAuditor(String bank) {
    return new Caller(Role.AUDITOR, bank, bank + "-auditor");
  }

  /** Made for one command and never stored, so it shows that its holder has the authority. */
  public static Caller ownBackup(String site) {
    return new Caller(Role.BACKUP, site, "aloof:backup");
  }

  /** Made in the same way, since the folder's stored key may be among those that it revokes. */
  public static Caller ownRevoker(String site) {
    return new Caller(ownClient(site).role(), site, "aloof:revoke");
  }

  private Stream<Caller> foldersOwn() {
    return Stream.of(ownClient(bank), ownAuditor(bank), ownBackup(bank), ownRevoker(bank));
  }

  /** Whether a key of the site's own folder has this name, in any role. */
  public boolean hasReservedName() {
    return foldersOwn().anyMatch(own -> own.name.equals(name));
  }

  /** Whether this is a person's or a program's key, and no machine's or the site's own folder's. */
  public boolean isGivenOut() {
    return !role.serves() && foldersOwn().noneMatch(this::equals);
  }
}
