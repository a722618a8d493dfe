package no.flette.core;

/**
 * The permissions that are synced. Owners, groups and access control lists are local. A directory
 * has only {@link #OWNER_ONLY}.
 *
 * @param bits the flags, whose values are part of the folder index's format
 */
public record Permissions(int bits) {
  public static final int EXECUTABLE = 1;
  public static final int OWNER_ONLY = 2;
  public static final int READ_ONLY = 4;
  public static final int ALL_BITS = EXECUTABLE | OWNER_ONLY | READ_ONLY;

  /** Marks an observation by release 0.1.0, which recorded only {@link #EXECUTABLE}. */
  public static final int PARTIAL = 8;

  public static final Permissions DEFAULT = new Permissions(0);

  public static Permissions of(int bits) {
    return bits == 0 ? DEFAULT : new Permissions(bits);
  }

  public static Permissions of(boolean isExecutable, boolean isOwnerOnly, boolean isReadOnly) {
    return of(
        (isExecutable ? EXECUTABLE : 0)
            | (isOwnerOnly ? OWNER_ONLY : 0)
            | (isReadOnly ? READ_ONLY : 0));
  }

  public boolean isExecutable() {
    return (bits & EXECUTABLE) != 0;
  }

  public boolean isOwnerOnly() {
    return (bits & OWNER_ONLY) != 0;
  }

  public boolean isReadOnly() {
    return (bits & READ_ONLY) != 0;
  }

  public boolean isPartial() {
    return (bits & PARTIAL) != 0;
  }

  public Permissions withReadOnly(boolean isReadOnly) {
    return of(isReadOnly ? bits | READ_ONLY : bits & ~READ_ONLY);
  }

  /** Returns these flags without {@link #PARTIAL}, which only local state can store. */
  public Permissions withoutPartialMark() {
    return isPartial() ? of(bits & ALL_BITS) : this;
  }

  /** Returns whether {@code current} agrees with each flag that this observation recorded. */
  public boolean matchesRecorded(Permissions current) {
    return ((bits ^ current.bits) & (isPartial() ? EXECUTABLE : ALL_BITS)) == 0;
  }

  /**
   * Takes from {@code after} only the flags that differ from {@code before}. A flag that a file
   * system lacks, or that a umask forces, therefore never spreads.
   */
  public Permissions applyChange(Permissions before, Permissions after) {
    int changedBits = (before.bits ^ after.bits) & ALL_BITS;
    return of((bits & ~changedBits) | (after.bits & changedBits));
  }

  /** Adds the restrictions that {@code local} has beyond those of the version {@code shown}. */
  public Permissions keepLocalRestrictions(Permissions local, Permissions shown) {
    return of(bits | (local.bits & ~shown.bits & (OWNER_ONLY | READ_ONLY)));
  }
}
