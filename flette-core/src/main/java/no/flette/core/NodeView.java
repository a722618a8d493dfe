package no.flette.core;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node as the projection or a working copy shows it. It has no path, so the rename of an
 * ancestor does not change it.
 *
 * @param parent null for a child of the root
 * @param isDerived as in {@link PlacedNode}
 * @param versions in dot order. Empty for an implied directory, and for a file whose KEEPs are all
 *     superseded.
 * @param records the applied records, in dot order
 */
public record NodeView(
    Link link,
    @Nullable FileId parent,
    boolean isDirectory,
    boolean isDerived,
    List<Version> versions,
    List<BaseRecord> records) {
  public NodeView {
    versions = sortByDot(versions, Version::dot);
    records = sortByDot(records, BaseRecord::dot);
  }

  /** Returns the view of a node whose only applied record is the SAVE of {@code version}. */
  public static NodeView ofSave(Link link, @Nullable FileId parent, Version version) {
    return new NodeView(
        link,
        parent,
        version.item() instanceof Item.Directory,
        false,
        List.of(version),
        List.of(BaseRecord.ofSave(version.dot())));
  }

  public FileId getId() {
    return link.node();
  }

  /** Returns the dots that a delete of this node replaces. */
  public DotSet getBase() {
    DotSet base = selectDots(_ -> true).computeUnion(Version.collectDots(versions));
    return isDirectory
        ? records.stream().map(BaseRecord::rivals).reduce(base, DotSet::computeUnion)
        : base;
  }

  public NodeView withContents(List<Version> newVersions, List<BaseRecord> newRecords) {
    return new NodeView(link, parent, isDirectory, isDerived, newVersions, newRecords);
  }

  DotSet selectDots(Predicate<BaseRecord> isSelected) {
    return DotSet.ofDots(mapList(filterList(records, isSelected), BaseRecord::dot));
  }

  /** Returns whether the link and all versions are owner-only. A row's versions may lag. */
  public boolean hasInstalledRestriction() {
    return link.modes().getPermissions().isOwnerOnly()
        && versions.stream().allMatch(version -> version.item().permissions().isOwnerOnly());
  }

  /** Returns false if only a KEEP shows {@code version}. */
  boolean hasSaveOf(Version version) {
    return hasMatch(records, record -> record.dot().equals(version.dot()));
  }

  /** Returns the rivals that the applied KEEPs of {@code versionDots} list. */
  DotSet getRivals(DotSet versionDots) {
    return records.stream()
        .filter(record -> record.belongsTo(versionDots))
        .map(BaseRecord::rivals)
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  /** Of several elements with one dot, the result has the first. */
  private static <T> List<T> sortByDot(List<T> elements, Function<T, Dot> getDot) {
    if (elements.size() <= 1) {
      return List.copyOf(elements);
    }
    Map<Dot, T> sorted = new TreeMap<>();
    elements.forEach(element -> sorted.putIfAbsent(getDot.apply(element), element));
    return List.copyOf(sorted.values());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof NodeView view
            && records.size() == view.records.size()
            && isDirectory == view.isDirectory
            && isDerived == view.isDerived
            && link.equals(view.link)
            && Objects.equals(parent, view.parent)
            && records.equals(view.records)
            && versions.equals(view.versions));
  }

  @Override
  public int hashCode() {
    return 31 * link.hashCode() + records.hashCode();
  }
}
