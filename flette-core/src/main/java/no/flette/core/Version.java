package no.flette.core;

import org.jspecify.annotations.Nullable;

/**
 * One state of a path.
 *
 * @param author the name of the device that wrote it
 * @param timeMillis the writer's wall clock; used for display and retention only
 * @param rank orders concurrent versions for the choice of file name; never decides survival
 * @param holders a hint: the servers that stored the version when it was committed
 * @param homePath set only if the version is shown at a path other than its file's home path
 */
public record Version(
    Dot dot,
    String author,
    long timeMillis,
    long rank,
    Item item,
    ServerSet holders,
    Lineage lineage,
    @Nullable String homePath) {

  /** Creates the first version of a file. */
  public Version(Dot dot, String author, long timeMillis, long rank, Item item, ServerSet holders) {
    this(dot, author, timeMillis, rank, item, holders, Lineage.NONE, null);
  }

  public boolean isAttribute() {
    return item instanceof Item.Attribute;
  }

  /** Returns the dot of the version that this one publishes again, or else its own. */
  public Dot getOriginalDot() {
    return lineage.originalDot() == null ? dot : lineage.originalDot();
  }

  /** Returns the device that saved the content, which the author may only have kept. */
  public String getSaveAuthor() {
    return lineage.keptSave() == null ? author : lineage.keptSave().author();
  }

  public long getSaveMillis() {
    return lineage.keptSave() == null ? timeMillis : lineage.keptSave().timeMillis();
  }

  /** Returns whether this version {@linkplain KeptSave stands in} for one of {@code dots}. */
  public boolean isSubstituteFor(DotSet dots) {
    Dot replacedDot = lineage.keptSave() == null ? null : lineage.keptSave().replacedDot();
    return replacedDot != null && dots.containsDot(replacedDot);
  }

  /** Returns whether this version is a substitute that keeps one version of a conflict. */
  public boolean isChoice() {
    return lineage.keptSave() != null && lineage.keptSave().isChoice();
  }

  /**
   * Returns whether this version changes the permissions of one that its author did not show as a
   * main file. Only such a substitute has a rank below its time.
   */
  public boolean keepsRank() {
    KeptSave save = lineage.keptSave();
    return save != null && save.replacedDot() != null && !save.isChoice() && rank < timeMillis;
  }

  /** Returns the dot that this substitute or republication repeats; null for other versions. */
  public @Nullable Dot findRepeatedDot() {
    return lineage.originalDot() != null || lineage.keptSave() == null
        ? lineage.originalDot()
        : lineage.keptSave().replacedDot();
  }

  /** Returns whether this version is a file or link that keeps no earlier save. */
  public boolean isEdit() {
    return (item instanceof Item.File || item instanceof Item.Symlink)
        && lineage.keptSave() == null
        && lineage.originalDot() == null;
  }

  /**
   * Returns whether this version publishes the save of {@code other} again, after any number of
   * such versions.
   */
  public boolean keepsSaveOf(Version other) {
    return lineage.keptSave() != null && lineage.keptSave().isSaveOf(other) && hasContentOf(other);
  }

  public boolean hasContentOf(Version other) {
    return Projection.getContentKey(item).equals(Projection.getContentKey(other.item));
  }

  /** Returns the file of this version, which is stored or shown at {@code path}. */
  public FileId getFileId(String path) {
    return lineage.getFileId(homePath == null ? path : homePath, dot);
  }

  /** Returns this version of {@code sourcePath} in the form that {@code targetPath} shows. */
  public Version changePath(String sourcePath, String targetPath) {
    String home = homePath == null ? sourcePath : homePath;
    return new Version(
        dot,
        author,
        timeMillis,
        rank,
        item,
        holders,
        lineage,
        home.equals(targetPath) ? null : home);
  }

  /** Returns this version with another modification time, if it is a regular file. */
  public Version withModifiedNanos(long modifiedNanos) {
    return item instanceof Item.File file
        ? withItem(new Item.File(file.content(), modifiedNanos, file.permissions()))
        : this;
  }

  /** Returns this version with other permissions, if it is a regular file. */
  public Version withPermissions(Permissions permissions) {
    return item instanceof Item.File file
        ? withItem(new Item.File(file.content(), file.modifiedNanos(), permissions))
        : this;
  }

  private Version withItem(Item newItem) {
    return new Version(dot, author, timeMillis, rank, newItem, holders, lineage, homePath);
  }
}
