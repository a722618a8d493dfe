package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the paths of files without reading any {@link FileId}. A document is a version with all
 * its edits, and is named by that version's dot. A save over several documents starts a new one.
 */
final class DocumentOracle {
  private final Map<Dot, Dot> documentsByVersion = new HashMap<>();

  /** The names that users gave each document. Documents that one save has replaced share a set. */
  private final Map<Dot, Names> namesByDocument = new HashMap<>();

  private static final class Names {
    final Set<String> values = new HashSet<>();
  }

  void addSave(Dot version, String name, Set<Dot> replacedVersions) {
    List<Dot> replaced = replacedVersions.stream().map(documentsByVersion::get).distinct().toList();
    if (replaced.size() == 1) {
      documentsByVersion.put(version, replaced.getFirst());
      return;
    }
    List<Names> formerNames = replaced.stream().map(namesByDocument::get).toList();
    Names names = new Names();
    names.values.add(name);
    formerNames.forEach(former -> names.values.addAll(former.values));
    namesByDocument.replaceAll((_, other) -> formerNames.contains(other) ? names : other);
    namesByDocument.put(version, names);
    documentsByVersion.put(version, version);
  }

  void addRename(Dot version, String name) {
    namesByDocument.get(documentsByVersion.get(version)).values.add(name);
  }

  /** All versions of a document must share one path, with a name that a user gave it. */
  void checkTree(ShownTree tree) {
    Map<Dot, String> pathsByDocument = new HashMap<>();
    tree.views()
        .forEach((path, view) -> {
          for (Version version : path.endsWith("/") ? List.<Version>of() : view.listVersions()) {
            Dot document = documentsByVersion.get(version.dot());
            assertThat(path)
                .as("path of document %s", document)
                .isEqualTo(pathsByDocument.computeIfAbsent(document, _ -> path));
            assertThat(PathKeys.getName(path))
                .as("name of document %s", document)
                .isIn(namesByDocument.get(document).values);
          }
        });
  }
}
