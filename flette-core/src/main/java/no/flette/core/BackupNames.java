package no.flette.core;

import java.util.Locale;

/** Recognizes the names under which applications keep the previous version of a file. */
public final class BackupNames {
  private BackupNames() {}

  /**
   * Returns whether a rename of a file changes its extension or extends its stem. A concurrent edit
   * must not follow the file to such a name.
   */
  public static boolean isBackupName(String sourcePath, String targetPath) {
    String source = PathKeys.getName(sourcePath).toLowerCase(Locale.ROOT);
    String target = PathKeys.getName(targetPath).toLowerCase(Locale.ROOT);
    String extension = PathKeys.getExtension(source);
    String stem = source.substring(0, source.length() - extension.length());
    return !extension.equals(PathKeys.getExtension(target))
        || (target.length() > source.length()
            && (target.startsWith(stem + ".") || target.startsWith(stem + "~")));
  }

  /** Returns whether the new name has the old one's stem, as any backup of an application has. */
  public static boolean containsStem(String sourcePath, String targetPath) {
    String source = PathKeys.getName(sourcePath).toLowerCase(Locale.ROOT);
    String stem = source.substring(0, source.length() - PathKeys.getExtension(source).length());
    return PathKeys.getName(targetPath).toLowerCase(Locale.ROOT).contains(stem);
  }
}
