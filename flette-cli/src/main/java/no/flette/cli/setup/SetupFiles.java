package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.EnrollmentRequests;
import no.flette.grid.trust.Membership;
import no.flette.platform.TextFiles;

/** Reads the files that people carry between machines. Errors name the file. */
public final class SetupFiles {
  private static final long MAX_FILE_BYTES = 256 << 20;

  private SetupFiles() {}

  public static Membership readInvitation(Path file) throws IOException {
    byte[] bytes = readBytes(file);
    try {
      return Membership.parseAndVerify(bytes);
    } catch (IOException error) {
      throw new IOException(file + " is not a valid invitation: " + error.getMessage(), error);
    }
  }

  /** Reads one request from each line that is not blank. */
  public static List<EnrollmentRequest> readRequests(Path file) throws IOException {
    String requirement = "each line must start with '%s'".formatted(EnrollmentRequests.PREFIX);
    List<String> lines =
        readLines(file, requirement).stream().filter(line -> !line.isBlank()).toList();
    if (lines.isEmpty()) {
      throw new IOException(file + " has no enrollment request");
    }
    List<EnrollmentRequest> requests = new ArrayList<>();
    try {
      for (String line : lines) {
        requests.add(EnrollmentRequests.parseRequest(line.strip()));
      }
    } catch (IOException error) {
      throw new IOException(file + ": " + error.getMessage(), error);
    }
    return requests;
  }

  /** Reads the first line of {@code file}. */
  public static String readPassphrase(Path file) throws IOException {
    return readLines(file, "the first line must be the passphrase").stream().findFirst().orElse("");
  }

  private static List<String> readLines(Path file, String requirement) throws IOException {
    byte[] bytes = readBytes(file);
    try {
      return TextFiles.decodeLines(bytes);
    } catch (IOException error) {
      throw new IOException(
          "%s: %s, but %s".formatted(file, requirement, error.getMessage()), error);
    }
  }

  public static byte[] readBytes(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException("%s exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
    }
    return Files.readAllBytes(file);
  }
}
