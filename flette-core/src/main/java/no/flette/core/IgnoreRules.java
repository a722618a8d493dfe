package no.flette.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The names that are not synced by default. All rules ignore letter case. */
public final class IgnoreRules {
  /** How the working copy treats a name. */
  public enum Tier {
    SYNCED,
    /** May be removed together with its parent directory. */
    OS_METADATA,
    /** Shows that an application has a document open on this device. */
    LOCK,
    /** Never removed, because it may be the only copy of a document after a crash. */
    TEMPORARY
  }

  public static final String APPLE_DOUBLE_PREFIX = "._";

  private static final String OFFICE_LOCK_PREFIX = "~$";
  private static final String LIBREOFFICE_LOCK_PREFIX = ".~lock.";
  private static final int MAX_WORD_REPLACED_CHAR_COUNT = 2;
  private static final Set<String> INDESIGN_EXTENSIONS =
      Set.of(".indd", ".indt", ".indb", ".indl", ".icml");

  /** An Office owner file has under 200 bytes, and an empty Office document has several KiB. */
  private static final int MAX_OFFICE_LOCK_BYTES = 1024;

  private static final Pattern MACOS_SAFE_SAVE = Pattern.compile("\\.sb-[0-9a-f]{8}-[0-9a-z]{6}$");
  private static final Pattern FREEDESKTOP_TRASH = Pattern.compile("\\.trash(-\\d+)?");

  /** Browsers and file managers append ".part" to a complete name; "bracket.part" is a CAD part. */
  private static final Pattern PARTIAL_DOWNLOAD = Pattern.compile("\\.[0-9a-z]{1,8}\\.part$");

  /** GLib's safe save, and what FUSE and NFS leave of a deleted file until it is closed. */
  private static final Pattern LINUX_TEMPORARY =
      Pattern.compile("\\.(goutputstream-[0-9a-z]{6}|(fuse_hidden|nfs)[0-9a-f]{16,})");

  private IgnoreRules() {}

  /** Returns the tier of one path component. File rules do not apply to directories. */
  public static Tier classifyName(String name, boolean isDirectory) {
    String lowerName = name.toLowerCase(Locale.ROOT);
    Tier tier = isDirectory ? classifyDirectory(lowerName) : classifyFile(lowerName);
    return tier == Tier.SYNCED
            && lowerName.contains(".sb-")
            && MACOS_SAFE_SAVE.matcher(lowerName).find()
        ? Tier.TEMPORARY
        : tier;
  }

  private static Tier classifyDirectory(String name) {
    return switch (name) {
      case ".spotlight-v100", ".fseventsd", ".temporaryitems" -> Tier.OS_METADATA;
      case "revit_temp", ".trashes", "$recycle.bin" -> Tier.TEMPORARY;
      default ->
          name.startsWith(".") && FREEDESKTOP_TRASH.matcher(name).matches()
              ? Tier.TEMPORARY
              : Tier.SYNCED;
    };
  }

  private static Tier classifyFile(String name) {
    if (name.startsWith(APPLE_DOUBLE_PREFIX)
        || name.equals(".ds_store")
        || name.equals("icon\r")
        || name.equals("thumbs.db")
        || name.equals("desktop.ini")) {
      return Tier.OS_METADATA;
    }
    if (name.startsWith(OFFICE_LOCK_PREFIX)
        || (name.startsWith(LIBREOFFICE_LOCK_PREFIX) && name.endsWith("#"))) {
      return Tier.LOCK;
    }
    return switch (name.substring(Math.max(0, name.lastIndexOf('.')))) {
      case ".dwl", ".dwl2", ".rhl", ".3dmrhl", ".idlk" -> Tier.LOCK;
      case ".lck" -> name.endsWith(".pln.lck") ? Tier.LOCK : Tier.SYNCED;
      case ".swp", ".swo", ".swn" -> name.startsWith(".") ? Tier.LOCK : Tier.SYNCED;
      case ".tmp", ".osl-tmp", ".sv$", ".ac$", ".crdownload", ".blend@" -> Tier.TEMPORARY;
      case ".part" -> PARTIAL_DOWNLOAD.matcher(name).find() ? Tier.TEMPORARY : Tier.SYNCED;
      case ".tc" -> name.endsWith(".pln.tc") ? Tier.TEMPORARY : Tier.SYNCED;
      default ->
          name.startsWith(".") && LINUX_TEMPORARY.matcher(name).matches()
              ? Tier.TEMPORARY
              : Tier.SYNCED;
    };
  }

  /** Returns whether {@code size} shows that the file {@code lockName} is a document. */
  public static boolean isTooLargeForLock(String lockName, long size) {
    return lockName.startsWith(OFFICE_LOCK_PREFIX) && size > MAX_OFFICE_LOCK_BYTES;
  }

  /**
   * Returns whether the file {@code lockName} shows that {@code documentName}, in the same
   * directory, is open. Word and InDesign abbreviate the document's name, so one lock can match
   * several documents. A false match only delays an install; a missed one could hide a conflict.
   */
  public static boolean isLockFor(String lockName, String documentName) {
    String lock = PathKeys.normalizePath(lockName).toLowerCase(Locale.ROOT);
    String document = PathKeys.normalizePath(documentName).toLowerCase(Locale.ROOT);
    String extension = PathKeys.getExtension(document);
    String stem = document.substring(0, document.length() - extension.length());
    return listExactLockNames(document).contains(lock)
        || isOfficeLockFor(lock, document, extension)
        || (INDESIGN_EXTENSIONS.contains(extension) && isInDesignLockFor(lock, stem));
  }

  /**
   * Returns the lock names for {@code documentName} as applications spell them, or nothing if such
   * a name has a random part. {@link #isLockFor} decides which of them apply.
   */
  public static Optional<List<String>> deriveLockNames(String documentName) {
    if (INDESIGN_EXTENSIONS.contains(
        PathKeys.getExtension(documentName).toLowerCase(Locale.ROOT))) {
      return Optional.empty();
    }
    List<String> names = listExactLockNames(documentName);
    for (int count = 0;
        count <= MAX_WORD_REPLACED_CHAR_COUNT && count < documentName.length();
        count++) {
      names.add(OFFICE_LOCK_PREFIX + documentName.substring(count));
    }
    return Optional.of(names);
  }

  private static List<String> listExactLockNames(String document) {
    String extension = PathKeys.getExtension(document);
    String stem = document.substring(0, document.length() - extension.length());
    List<String> names = new ArrayList<>();
    switch (extension.toLowerCase(Locale.ROOT)) {
      // AutoCAD
      case ".dwg", ".dxf", ".dwt", ".dws" ->
          Collections.addAll(names, stem + ".dwl", stem + ".dwl2");
      // Archicad
      case ".pln" -> names.add(document + ".lck");
      // Rhino
      case ".3dm" -> Collections.addAll(names, document + ".rhl", stem + ".rhl", stem + ".3dmrhl");
      default -> {}
    }
    names.add(LIBREOFFICE_LOCK_PREFIX + document + "#");
    // Vim writes ".NAME.swp", then ".swo" and ".swn". It does not double a leading dot.
    String vimPrefix = (document.startsWith(".") ? "" : ".") + document;
    Collections.addAll(names, vimPrefix + ".swp", vimPrefix + ".swo", vimPrefix + ".swn");
    return names;
  }

  /** Excel and PowerPoint prepend "~$". Word may overwrite the first characters with it. */
  private static boolean isOfficeLockFor(String lock, String document, String extension) {
    if (!lock.startsWith(OFFICE_LOCK_PREFIX) || lock.equals(document)) {
      return false;
    }
    String suffix = lock.substring(OFFICE_LOCK_PREFIX.length());
    boolean keepsWholeName = extension.startsWith(".xl") || extension.startsWith(".pp");
    return document.endsWith(suffix)
        && document.length() - suffix.length()
            <= (keepsWholeName ? 0 : MAX_WORD_REPLACED_CHAR_COUNT);
  }

  /** InDesign writes "~PREFIX~RANDOM.idlk", where PREFIX is a prefix of the document's stem. */
  private static boolean isInDesignLockFor(String lock, String stem) {
    // Either part may contain '~'. The shortest prefix matches the most documents.
    int prefixEnd = lock.indexOf('~', 2);
    return lock.startsWith("~")
        && lock.endsWith(".idlk")
        && prefixEnd >= 0
        && stem.startsWith(lock.substring(1, prefixEnd));
  }
}
