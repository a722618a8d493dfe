package no.flette.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A user's action: {@code save PATH CONTENT [REPLACED...]}, {@code save PATH CONTENT @SOURCE},
 * {@code rm PATH [CONTENT...]}, {@code mv PATH TARGET}, {@code mkdir PATH}, {@code touch PATH NANOS
 * CONTENT} or {@code chmod PATH}. A directory's path ends with a slash.
 */
record TreeCommand(Verb verb, String path, List<String> arguments) {
  enum Verb {
    SAVE,
    RM,
    MV,
    MKDIR,
    CHMOD,
    TOUCH
  }

  static TreeCommand parseCommand(String text) {
    List<String> words = List.of(text.strip().split(" +", -1));
    return new TreeCommand(
        Verb.valueOf(words.getFirst().toUpperCase(Locale.ROOT)),
        words.get(1),
        words.subList(2, words.size()));
  }

  /** Returns a random command that is valid in {@code tree}. A save writes {@code content}. */
  static TreeCommand drawCommand(Random random, ShownTree tree, String content) {
    Map<String, ShownTree.Entry> entries = tree.listEntries();
    List<String> parents = new ArrayList<>(List.of(""));
    entries.keySet().stream().filter(path -> path.matches("(./){1,3}")).forEach(parents::add);
    String parent = Fixtures.selectRandom(random, parents);
    String filePath = parent + "abc".charAt(random.nextInt(3));
    String directoryPath = parent + "DEF".charAt(random.nextInt(3)) + "/";
    double draw = random.nextDouble();
    String path =
        !entries.isEmpty() && draw > 0.15
            ? Fixtures.selectRandom(random, entries.keySet())
            : filePath;
    Set<String> contents = entries.getOrDefault(path, ShownTree.Entry.EMPTY).contents();
    String oneContent = contents.isEmpty() ? "" : Fixtures.selectRandom(random, contents);
    List<String> files = entries.keySet().stream().filter(other -> !other.endsWith("/")).toList();
    if (!entries.containsKey(path) && draw < 0.06 && !files.isEmpty()) {
      return parseCommand(
          "save " + path + " " + content + " @" + Fixtures.selectRandom(random, files));
    }
    if (!entries.containsKey(path) || (!contents.isEmpty() && draw < 0.45)) {
      String replaced = random.nextDouble() < 0.15 ? String.join(" ", contents) : oneContent;
      return parseCommand(String.join(" ", "save", path, content, replaced));
    }
    if (draw <= 0.92 && draw > (contents.size() > 1 ? 0.6 : 0.78)) {
      return parseCommand("rm " + path + " " + (random.nextDouble() < 0.8 ? oneContent : ""));
    }
    if (draw > 0.96 && !contents.isEmpty()) {
      return parseCommand("touch " + path + " " + random.nextInt(1, 100) + " " + oneContent);
    }
    if (draw > 0.92
        || (contents.isEmpty() ? entries.containsKey(directoryPath) : path.equals(filePath))) {
      return parseCommand("chmod " + path);
    }
    if (contents.isEmpty() && (draw < 0.35 || directoryPath.startsWith(path))) {
      return parseCommand("mkdir " + directoryPath);
    }
    return parseCommand("mv " + path + " " + (contents.isEmpty() ? directoryPath : filePath));
  }

  boolean isDirectory() {
    return path.endsWith("/");
  }

  /** Returns whether {@code otherPath} is this command's path, or below it. */
  boolean includesPath(String otherPath) {
    return isDirectory() ? otherPath.startsWith(path) : otherPath.equals(path);
  }

  boolean overwritesPath(String otherPath) {
    return verb == Verb.MV && arguments.getFirst().equals(otherPath);
  }

  /** Returns whether this command removes {@code content} from the paths that it includes. */
  boolean removesContent(String content) {
    return switch (verb) {
      case RM -> arguments.isEmpty() || arguments.contains(content);
      case SAVE -> arguments.lastIndexOf(content) > 0;
      default -> false;
    };
  }

  /** Returns the result of this command on an ordinary file system that has {@code entries}. */
  Map<String, ShownTree.Entry> applyTo(Map<String, ShownTree.Entry> entries) {
    Map<String, ShownTree.Entry> result = new TreeMap<>(entries);
    ShownTree.Entry entry = entries.getOrDefault(path, ShownTree.Entry.EMPTY);
    Set<String> contents = new TreeSet<>(entry.contents());
    contents.removeIf(this::removesContent);
    if (verb == Verb.SAVE) {
      contents.add(arguments.getFirst());
    } else if (verb == Verb.TOUCH && contents.remove(arguments.getLast())) {
      contents.add(arguments.getLast().replaceFirst("@.*", "") + "@" + arguments.getFirst());
    }
    if (verb == Verb.MV || (verb == Verb.RM && contents.isEmpty())) {
      result.keySet().removeIf(this::includesPath);
    } else {
      result.put(path, new ShownTree.Entry(contents, entry.isOwnerOnly() != (verb == Verb.CHMOD)));
    }
    entries.forEach((source, moved) -> {
      if (verb == Verb.MV && includesPath(source)) {
        result.put(arguments.getFirst() + source.substring(path.length()), moved);
      }
    });
    return result;
  }
}
