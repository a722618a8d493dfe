package no.flette.testkit.setup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.setup.AdminHome;
import no.flette.core.ChunkRef;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.Replica;
import no.flette.platform.fs.FileSystems;
import no.flette.testkit.process.TestFiles;
import org.junit.jupiter.api.Test;

/** What a device can do without a grant: through its daemon, and by a direct request. */
class AccessControlTest extends SharedGridTest {
  private static final Request.Builder WRITE_REQUEST =
      Request.newBuilder().setPutShares(PutShares.getDefaultInstance());
  private static final Request.Builder READ_REQUEST =
      Request.newBuilder().setGetShares(GetShares.getDefaultInstance());

  @Test
  void refusesARevokedDevice() throws IOException {
    grid.addDevice("lost", "--share", folder);
    Path root = grid.joinFolder("lost", folder);
    Files.writeString(root.resolve("before.txt"), "saved before the revocation");
    grid.syncDevices("lost");

    grid.runAdmin("revoke", "lost");
    Files.writeString(root.resolve("after.txt"), "refused");
    Files.writeString(ownerRoot.resolve("secret.txt"), "under the new key");
    grid.syncDevices(OWNER);
    grid.waitForOutput("device 'lost' is revoked", "lost", "status");
    grid.killDaemon("lost");
    grid.startDaemon("lost", "device");
    grid.waitForOutput("device 'lost' is revoked", "lost", "status");

    assertThat(sendRequest("lost", WRITE_REQUEST)).contains("is revoked");
    assertNothingIsAcknowledged("lost");
    assertThat(listNames(ownerRoot))
        .containsExactlyInAnyOrder("plan.txt", "before.txt", "secret.txt");
    assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "before.txt", "after.txt");
    assertThat(getFolder().keys().getCurrentEpoch()).isEqualTo(1);
    grid.killDaemon("lost");
  }

  @Test
  void refusesADeviceThatIsNotApproved() throws IOException {
    List<String> approval = grid.startDevice("unknown");

    grid.waitForOutput("waiting for the administrator", "unknown", "status");
    assertThat(grid.tryRun("unknown", "folder", "join", folder, "unknown-root").errorOutput())
        .contains("is not enrolled");
    assertThat(sendRequest("unknown", WRITE_REQUEST)).contains("is not enrolled");
    assertThat(
            grid.tryRun("admin", "admin", "approve", approval.getFirst(), "--code", "0000-0000")
                .errorOutput())
        .contains("no --code matches the request of device 'unknown'");
    assertThat(grid.runAdmin("list")).doesNotContain("unknown");
    grid.killDaemon("unknown");
  }

  @Test
  void keepsTheEditsOfAReadOnlyDeviceUntilItMayWrite() throws IOException {
    grid.runAdmin("share", folder, GUEST, "--read-only");
    Path root = grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    assertThat(root.resolve("plan.txt")).hasContent("first");
    assertThat(grid.runCommand(GUEST, "status")).doesNotContain("read-only access");

    Files.writeString(root.resolve("plan.txt"), "edited");
    grid.waitForOutput("read-only access", GUEST, "status");
    assertNothingIsAcknowledged(GUEST);
    assertThat(ownerRoot.resolve("plan.txt")).hasContent("first");
    assertThat(sendRequest(GUEST, WRITE_REQUEST)).contains("may not send PUT_SHARES");
    assertThat(sendRequest(GUEST, createCommit(GUEST, GUEST))).contains("no write grant");

    grid.runAdmin("share", folder, GUEST);
    grid.syncDevices(GUEST, OWNER);
    assertThat(ownerRoot.resolve("plan.txt")).hasContent("edited");
  }

  @Test
  void showsAFolderOnlyWhileItIsShared() throws IOException {
    Path root = Files.createDirectories(grid.getRoot(GUEST, folder));
    assertThat(grid.tryRun(GUEST, "folder", "join", folder, root.toString()).errorOutput())
        .contains("is not shared with this device");
    DeviceSettings.writeFolder(grid.getHome(GUEST), folder, root, List.of(), List.of());
    grid.runCommand(GUEST, "reload");
    assertThat(grid.runCommand(GUEST, "status")).contains("is not shared with device");
    assertThat(sendRequest(GUEST, READ_REQUEST)).contains("may not send GET_SHARES");
    assertThat(sendRequest(OWNER, READ_REQUEST)).isEqualTo("accepted");
    assertThat(root).isEmptyDirectory();

    grid.runAdmin("share", folder, GUEST);
    grid.syncDevices(GUEST);
    grid.runAdmin("unshare", folder, GUEST);
    Files.writeString(ownerRoot.resolve("plan.txt"), "second");
    grid.syncDevices(OWNER);
    grid.waitForOutput("is not shared with device", GUEST, "status");
    grid.killDaemon(GUEST);
    grid.startDaemon(GUEST, "device");
    grid.waitForOutput("is not shared with device", GUEST, "status");
    assertThat(sendRequest(GUEST, READ_REQUEST)).contains("may not send GET_SHARES");
    assertThat(root.resolve("plan.txt")).hasContent("first");

    grid.runAdmin("share", folder, GUEST);
    grid.syncDevices(GUEST);
    assertThat(root.resolve("plan.txt")).hasContent("second");
  }

  @Test
  void refusesACommitInTheLogOfAnotherDevice() throws IOException {
    grid.runAdmin("share", folder, GUEST);

    assertThat(sendRequest(GUEST, createCommit(GUEST, OWNER)))
        .contains("is not signed by device 'owner'");
    assertThat(sendRequest(GUEST, createCommit(GUEST, GUEST))).contains("is not prepared");
  }

  @Test
  void letsTheAdministratorInspectButNotWrite() throws IOException {
    assertThat(grid.runCommand("admin", "grid", "verify")).contains("Problems: 0");
    assertThat(sendRequest("admin", WRITE_REQUEST)).contains("the administrator may not send");
    assertThat(sendRequest("admin", Request.newBuilder().setReadLog(ReadLog.getDefaultInstance())))
        .contains("the administrator may not send");
  }

  @Test
  void storesNoNameOrContentOnAnyServer() throws IOException {
    // Random bytes are stored uncompressed, so only encryption can hide them.
    byte[] content = TestFiles.generateBytes(3 << 20, 1);
    Path directory = Files.createDirectory(ownerRoot.resolve("confidential-client"));
    Files.write(directory.resolve("tender-drawing.dwg"), content);
    Files.writeString(directory.resolve("salaries.txt"), "annual salary of 912345");
    grid.syncDevices(OWNER);
    List<String> secrets =
        new ArrayList<>(
            List.of("Tegninger", "confidential", "tender-drawing", "salaries", "annual", "912345"));
    for (int offset = 0; offset < content.length; offset += 256 << 10) {
      secrets.add(new String(content, offset, 16, ISO_8859_1));
    }

    for (String name : grid.listServerNames()) {
      StringBuilder stored = new StringBuilder();
      try (Stream<Path> paths = Files.walk(grid.getHome(name).directory())) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          stored.append(file.getFileName()).append(Files.readString(file, ISO_8859_1));
        }
      }
      stored.append(Files.readString(grid.getDirectory().resolve(name + ".log"), UTF_8));
      assertThat(stored.length()).isGreaterThan(content.length / 3);
      assertThat(secrets).as(name).noneMatch(secret -> stored.indexOf(secret) >= 0);
    }
  }

  private void assertNothingIsAcknowledged(String deviceName) throws IOException {
    assertThat(grid.tryRun(deviceName, "wait", "--until=acknowledged", "--timeout=2").exitCode())
        .isEqualTo(1);
    grid.syncDevices(OWNER);
  }

  private Request.Builder createCommit(String signerName, String logOwnerName) throws IOException {
    Hash hash = Hash.computeHash(new byte[0]);
    Commits.Draft draft =
        new Commits.Draft(
            getFolder().id(),
            Replica.generateReplica(logOwnerName, new SplittableRandom(1)),
            1,
            1,
            hash,
            List.of(new ChunkRef(new PackRange(new PackId(1, 1), 0, 30), 0, 10, hash)),
            null,
            new ServerSet(IntStream.range(0, 10).boxed().toList()),
            ByteString.EMPTY,
            /* isImport= */ false);
    Identity signer =
        Identity.loadIdentity(FileSystems.openRoot(grid.getHome(signerName).directory()));
    return Request.newBuilder()
        .setPutCommit(PutCommit.newBuilder().setCommit(Commits.signCommit(signer, draft).signed()));
  }

  private String sendRequest(String nodeName, Request.Builder request) throws IOException {
    return DirectRequests.sendRequest(
        grid.getHome(nodeName),
        loadMembership().listServers().getFirst(),
        getFolder().id(),
        request);
  }

  private FolderAccess getFolder() throws IOException {
    return new AdminHome(grid.getHome("admin"))
        .loadKey().listFolders(loadMembership()).stream()
            .filter(access -> access.name().equals(folder))
            .findFirst()
            .orElseThrow();
  }

  private Membership loadMembership() throws IOException {
    return MembershipStore.loadMembership(FileSystems.openRoot(grid.getHome("admin").directory()));
  }
}
