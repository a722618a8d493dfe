package no.flette.core;

import static no.flette.core.SmallLists.mapList;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One content of a node.
 *
 * @param dot the dot of its SAVE, also if a KEEP shows it
 * @param author the name of the device that saved it
 * @param timeMillis the author's wall clock; used for display and retention only
 * @param rank orders concurrent versions for the choice of file name; never decides survival
 * @param holders a hint: the servers that stored the content when it was committed
 * @param editCount exceeds that of every version that its author had at the path
 * @param absorbed the other nodes whose versions it or its predecessors replaced, newest first
 * @param resolver the device that has saved this content again, to resolve a conflict
 */
public record Version(
    Dot dot,
    String author,
    long timeMillis,
    long rank,
    Item item,
    ServerSet holders,
    FileId node,
    long editCount,
    List<FileId> absorbed,
    @Nullable String resolver) {
  public static final int MAX_ABSORBED_COUNT = 8;

  /** Creates a version that has replaced no version of another node. */
  public Version(
      Dot dot,
      String author,
      long timeMillis,
      long rank,
      Item item,
      ServerSet holders,
      FileId node,
      long editCount) {
    this(dot, author, timeMillis, rank, item, holders, node, editCount, List.of(), null);
  }

  public static DotSet collectDots(List<Version> versions) {
    return DotSet.ofDots(mapList(versions, Version::dot));
  }

  /** Returns the device that wrote the SAVE, and so had this version under the file's name. */
  public String getWriter() {
    return resolver == null ? author : resolver;
  }

  public boolean hasContentOf(Version other) {
    return Projection.getContentKey(item).equals(Projection.getContentKey(other.item));
  }

  /** Returns this version with another modification time, if it is a regular file. */
  public Version withModifiedNanos(long modifiedNanos) {
    return item instanceof Item.File file
        ? withItem(new Item.File(file.content(), modifiedNanos, file.permissions()))
        : this;
  }

  public Version withPermissions(Permissions permissions) {
    return permissions.equals(item.permissions())
        ? this
        : withItem(item.withPermissions(permissions));
  }

  public Version withItem(Item newItem) {
    return new Version(
        dot, author, timeMillis, rank, newItem, holders, node, editCount, absorbed, resolver);
  }

  public Version withNode(FileId newNode) {
    return new Version(
        dot, author, timeMillis, rank, item, holders, newNode, editCount, absorbed, resolver);
  }

  public Version withDot(Dot newDot) {
    return new Version(
        newDot, author, timeMillis, rank, item, holders, node, editCount, absorbed, resolver);
  }

  public Version withHolders(ServerSet newHolders) {
    return new Version(
        dot, author, timeMillis, rank, item, newHolders, node, editCount, absorbed, resolver);
  }
}
