package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Runs the same single-file histories under Flette's rule and under the original rule of Tahoe-LAFS
 * Magic Folder, from "Fire Dragons" in its remote-to-local-sync.rst. See journal/causality.md.
 */
class MagicFolderComparisonTest {
  private interface Grid {
    /** Overwrites the file that has the main name on {@code device}. */
    void saveFile(int device, String content);

    void deliverVersion(String content, int device);

    /** Returns the contents of the main file and the conflict copies. */
    Set<String> listContents(int device);
  }

  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @Test
  void bothRulesAcceptAlternatingEditsOfTwoDevices() {
    for (Supplier<Grid> factory : List.<Supplier<Grid>>of(MagicFolderGrid::new, FletteGrid::new)) {
      Grid grid = factory.get();
      grid.saveFile(A, "v1");
      grid.deliverVersion("v1", B);
      grid.saveFile(B, "v2");
      grid.deliverVersion("v2", A);
      grid.saveFile(A, "v3");
      grid.deliverVersion("v3", B);
      assertThat(grid.listContents(A)).containsExactly("v3");
      assertThat(grid.listContents(B)).containsExactly("v3");
    }
  }

  @Test
  void onlyMagicFolderFlagsLinearHistoryOfThreeDevices() {
    assertThat(runLinearHistory(new MagicFolderGrid())).containsExactlyInAnyOrder("v2", "v3");
    assertThat(runLinearHistory(new FletteGrid())).containsExactly("v3");
  }

  @Test
  void onlyMagicFolderOverwritesConcurrentEdit() {
    assertThat(runConcurrentHistory(new MagicFolderGrid())).containsExactly("c2");
    assertThat(runConcurrentHistory(new FletteGrid())).containsExactlyInAnyOrder("a1", "c2");
  }

  /** Each version is edited from the previous one and is delivered everywhere in order. */
  private static Set<String> runLinearHistory(Grid grid) {
    grid.saveFile(A, "v1");
    grid.deliverVersion("v1", B);
    grid.deliverVersion("v1", C);
    grid.saveFile(B, "v2");
    grid.deliverVersion("v2", A);
    grid.deliverVersion("v2", C);
    grid.saveFile(C, "v3");
    grid.deliverVersion("v3", A);
    return grid.listContents(A);
  }

  /** C receives a1 as a conflict copy and continues to edit its own c1, so c2 lacks A's edit. */
  private static Set<String> runConcurrentHistory(Grid grid) {
    grid.saveFile(B, "v0");
    grid.deliverVersion("v0", A);
    grid.deliverVersion("v0", C);
    grid.saveFile(A, "a1");
    grid.saveFile(C, "c1");
    grid.deliverVersion("a1", C);
    grid.saveFile(C, "c2");
    grid.deliverVersion("c2", A);
    return grid.listContents(A);
  }

  /** Contents stand for their URIs, which Tahoe-LAFS derives from the bytes. */
  private static final class MagicFolderGrid implements Grid {
    private static final class Client {
      final Set<String> conflictCopies = new LinkedHashSet<>();
      String mainFile;
      String lastUploaded;
      String lastDownloaded;
    }

    private final List<Client> clients = List.of(new Client(), new Client(), new Client());
    private final Map<String, String> lastDownloadedByUpload = new HashMap<>();

    @Override
    public void saveFile(int device, String content) {
      Client client = clients.get(device);
      client.mainFile = content;
      client.lastUploaded = content;
      lastDownloadedByUpload.put(content, client.lastDownloaded);
    }

    @Override
    public void deliverVersion(String content, int device) {
      Client client = clients.get(device);
      String hint = lastDownloadedByUpload.get(content);
      if (client.mainFile == null || (hint != null && hint.equals(client.lastUploaded))) {
        client.mainFile = content;
      } else {
        client.conflictCopies.add(content);
      }
      client.lastDownloaded = content;
    }

    @Override
    public Set<String> listContents(int device) {
      Set<String> contents = new LinkedHashSet<>(clients.get(device).conflictCopies);
      contents.add(clients.get(device).mainFile);
      return contents;
    }
  }

  private static final class FletteGrid implements Grid {
    private static final String PATH = "plan.dwg";

    private final Map<Integer, ModelFolder> folders = new HashMap<>();
    private final Map<String, CommittedSegment> segments = new HashMap<>();
    private final Map<Dot, String> contents = new HashMap<>();

    @Override
    public void saveFile(int device, String content) {
      ModelFolder folder = getFolder(device);
      Sibling main =
          Projection.projectVersions(
                  folder.getShownTree().getView(PATH).listVersions(), "d" + device, false)
              .main();
      Set<Dot> base = main == null ? Set.of() : Fixtures.expandDots(main.dots());
      int ownDotCount = Fixtures.expandDots(folder.getKnowledge().restrictTo(device)).size();
      Dot dot = new Dot(device, ownDotCount + 1L);
      ModelFolder.Edit edit = new ModelFolder.Edit(PATH, Fixtures.createFile(content), base);
      segments.put(content, folder.commitEdits(dot, List.of(edit), 0));
      contents.put(dot, content);
    }

    @Override
    public void deliverVersion(String content, int device) {
      getFolder(device).mergeSegment(segments.get(content));
    }

    @Override
    public Set<String> listContents(int device) {
      return new LinkedHashSet<>(
          getFolder(device).getLiveDots(PATH).stream().map(contents::get).toList());
    }

    private ModelFolder getFolder(int device) {
      return folders.computeIfAbsent(device, _ -> new ModelFolder(ModelFolder.Mutation.NONE));
    }
  }
}
