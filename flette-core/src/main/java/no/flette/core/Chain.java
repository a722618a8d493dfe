package no.flette.core;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The links of a node and of all its ancestors, as one working copy showed them.
 *
 * @param parent null for a child of the root
 */
public record Chain(@Nullable Chain parent, Link link) {
  /** Compares the nodes' own links first, and then those of their ancestors. */
  static final Comparator<Chain> ORDER = Chain::compareChains;

  /** Returns the chain of {@linkplain FileId#ofLegacyDirectory directories}; null for the root. */
  public static @Nullable Chain ofLegacyDirectory(String path) {
    return path.isEmpty()
        ? null
        : new Chain(
            ofLegacyDirectory(PathKeys.getParent(path)),
            Link.ofNewNode(FileId.ofLegacyDirectory(path), PathKeys.getName(path)));
  }

  public FileId getNode() {
    return link.node();
  }

  public @Nullable FileId getParentNode() {
    return parent == null ? null : parent.getNode();
  }

  public String getPath() {
    return parent == null ? link.name() : appendPath(new StringBuilder()).toString();
  }

  /** Returns the prefix of this chain that ends with {@code node}, if any. */
  public @Nullable Chain findPrefix(FileId node) {
    Chain prefix = this;
    while (prefix != null && !prefix.getNode().equals(node)) {
      prefix = prefix.parent;
    }
    return prefix;
  }

  public Chain withLink(Link newLink) {
    return new Chain(parent, newLink);
  }

  /**
   * Returns this chain with the names of {@code path}. It is for a record that is never live, and
   * whose path only the history reads.
   */
  Chain withNamesOf(String path) {
    if (getPath().equals(path)) {
      return this;
    }
    Link named =
        new Link(
            link.node(), PathKeys.getName(path), link.moveCount(), link.moveId(), link.modes());
    String parentPath = PathKeys.getParent(path);
    // At another depth the ancestors do not correspond, and a mix of both could repeat a node.
    return new Chain(
        parent != null && PathKeys.countLevels(path) == PathKeys.countLevels(getPath())
            ? parent.withNamesOf(parentPath)
            : ofLegacyDirectory(parentPath),
        named);
  }

  /** Returns the nearest chain that a record can have. Its own link stays the same. */
  Chain toEncodable() {
    return truncateToLimits().replaceRepeatedNodes();
  }

  /**
   * Gives each node one link. A working copy has a directory at two paths until its rename is
   * installed, and its user can move one of them below the other. The outer one then becomes an
   * implied directory of the same name and permissions, so the path stays the same.
   */
  private Chain replaceRepeatedNodes() {
    SequencedMap<FileId, Link> linksByNode = new LinkedHashMap<>();
    boolean hasRepeatedNode = false;
    for (Chain chain = this; chain != null; chain = chain.parent) {
      Link outer = chain.link;
      for (Link inner; (inner = linksByNode.putIfAbsent(outer.node(), outer)) != null; ) {
        outer = outer.deriveSubstitute(inner);
        hasRepeatedNode = true;
      }
    }
    if (!hasRepeatedNode) {
      return this;
    }
    Chain result = null;
    for (Link member : linksByNode.reversed().values()) {
      result = new Chain(result, member);
    }
    return Objects.requireNonNull(result);
  }

  /**
   * Omits the outermost ancestors until the path is within the limits, which merged renames can
   * exceed. The node's position depends only on its parent, unless its ancestors are all implied.
   */
  private Chain truncateToLimits() {
    Chain chain = this;
    while (chain.parent != null && PathKeys.findProblem(chain.getPath()).isPresent()) {
      chain = new Chain(chain.parent.removeRoot(), link);
    }
    return chain;
  }

  private @Nullable Chain removeRoot() {
    return parent == null ? null : new Chain(parent.removeRoot(), link);
  }

  private StringBuilder appendPath(StringBuilder path) {
    return (parent == null ? path : parent.appendPath(path).append('/')).append(link.name());
  }

  private static int compareChains(@Nullable Chain left, @Nullable Chain right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    int order = Link.ORDER.compare(left.link, right.link);
    return order != 0 ? order : compareChains(left.parent, right.parent);
  }

  /**
   * A chain and its components have explicit comparisons. The generated ones use method handles,
   * which exceed the device's inlining limits: journal/tree-model-cost.md.
   */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Chain chain
            && link.equals(chain.link)
            && Objects.equals(parent, chain.parent));
  }

  @Override
  public int hashCode() {
    return 31 * Objects.hashCode(parent) + link.hashCode();
  }
}
