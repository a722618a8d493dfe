package no.flette.testkit.checker;

import java.util.regex.Pattern;

/** The layout of the checked folder, and the documented names that a device generates. */
final class FileNames {
  /** The directory in which devices race. */
  static final String SHARED_DIRECTORY = "shared";

  /** The directory of files that are written once. */
  static final String ARCHIVE_DIRECTORY = "archive";

  /** The directory in which each device creates a file after its last operation. */
  static final String DONE_DIRECTORY = "done";

  static final String BURST_DIRECTORY = "bursts";
  static final String IGNORE_FILE = ".fletteignore";

  /** Followed by an operation ID. Such a file must stay on the device that created it. */
  static final String SECRET_PREFIX = "secret-";

  static final String DOCUMENT_EXTENSION = ".dwg";
  static final String LOCK_EXTENSION = ".dwl";
  static final String TEMPORARY_EXTENSION = ".tmp";

  private static final Pattern COPY_INFIX =
      Pattern.compile("\\.(conflict|incoming)-d\\d+-\\d{8}-\\d{6}-\\p{XDigit}+(?=\\.dwg$)");

  private FileNames() {}

  /** Returns the path that a conflict copy or incoming copy belongs to, or else {@code file}. */
  static String getOriginalPath(String file) {
    return COPY_INFIX.matcher(file).replaceFirst("");
  }

  static boolean isCopy(String file) {
    return COPY_INFIX.matcher(file).find();
  }

  static boolean isIncomingCopy(String file) {
    return file.contains(".incoming-");
  }

  static boolean isIgnored(String file) {
    return file.endsWith(LOCK_EXTENSION) || file.endsWith(TEMPORARY_EXTENSION);
  }

  /** Returns whether {@code file} is {@code path}, a copy of it, or below it. */
  static boolean isWithin(String file, String path) {
    return file.startsWith(path + "/") || getOriginalPath(file).equals(getOriginalPath(path));
  }
}
