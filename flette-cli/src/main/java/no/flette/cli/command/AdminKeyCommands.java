package no.flette.cli.command;

import java.io.Console;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import no.flette.cli.home.DurableFiles;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.SetupFiles;
import no.flette.grid.trust.KeyBackup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code admin} that back up and recover the administrator key. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class AdminKeyCommands {
  static final String PASSPHRASE_HELP =
      "Read the passphrase from the first line of this file instead of the terminal.";

  private AdminKeyCommands() {}

  @Command(
      name = "backup",
      description = {
        "Write the administrator key and the membership to a new file, under a passphrase.",
        "Whoever has the file and the passphrase can read every folder."
      })
  static final class Backup extends AdminSessionCommand {
    @Parameters(paramLabel = "FILE", description = "The file to create.")
    Path file;

    @Option(names = "--passphrase-file", paramLabel = "FILE", description = PASSPHRASE_HELP)
    @Nullable Path passphraseFile;

    @Override
    void runInSession(AdminSession session) throws IOException {
      if (Files.exists(file)) {
        throw new FileAlreadyExistsException(file.toString());
      }
      warnIfDisconnected(session);
      String passphrase = readPassphrase(passphraseFile, "Passphrase: ");
      if (passphraseFile == null && !passphrase.equals(readPassphrase(null, "Repeat it: "))) {
        throw new IOException("the two passphrases differ");
      }
      KeyBackup backup =
          new KeyBackup(session.getAdministrator(), session.getPublishedMembership());
      DurableFiles.writeFile(file, backup.encryptBackup(passphrase, new SecureRandom()));
      printLine("wrote %s; keep it and the passphrase off this machine".formatted(file));
    }
  }

  @Command(
      name = "recover",
      description = "Create an administrator's home from a backup, and fetch later changes.")
  static final class Recover extends HomeCommand {
    @Parameters(paramLabel = "FILE", description = "The output of 'admin backup'.")
    Path file;

    @Option(names = "--passphrase-file", paramLabel = "FILE", description = PASSPHRASE_HELP)
    @Nullable Path passphraseFile;

    @Override
    void runCommand() throws IOException {
      KeyBackup backup =
          KeyBackup.decryptBackup(
              SetupFiles.readBytes(file), readPassphrase(passphraseFile, "Passphrase: "));
      AdminHome home = new AdminHome(getHome());
      home.recoverFiles(backup.administrator(), backup.membership());
      try (AdminSession session = new AdminSession(home)) {
        printLine("recovered the administrator key in " + getHome());
        if (session.getLastExchange().reachedServers().isEmpty()) {
          printWarning(
              "no server in the backup was reached, so later changes are unknown; before any change,"
                  + " run 'flette admin publish --merge FILE' with a node's membership file");
        }
      }
    }
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null without a terminal.
  static String readPassphrase(@Nullable Path file, String prompt) throws IOException {
    if (file != null) {
      return SetupFiles.readPassphrase(file);
    }
    Console console = System.console();
    char[] passphrase = console == null ? null : console.readPassword("%s", prompt);
    if (passphrase == null) {
      throw new IOException("cannot read a passphrase from the terminal; use --passphrase-file");
    }
    return new String(passphrase);
  }
}
