package no.flette.grid.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import no.flette.core.Hash;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.format.FormatException;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.FindCommits;

/**
 * Lets a server find the commits that change a path without learning the path.
 *
 * <p>A commit carries one short fingerprint per <em>term</em>. A fingerprint is a hash of the
 * term's keyed <em>token</em> and the commit's first dot, so equal paths look unrelated until a
 * device sends the token. There are no false negatives, and an empty filter matches every query.
 */
public final class CommitFilter {
  private static final int FINGERPRINT_BYTES = 3;
  private static final int TOKEN_BYTES = 16;
  private static final int MAX_TERM_COUNT = 2048;

  /** A larger segment names only its directories, which keeps an import's commits small. */
  private static final int MAX_EXACT_RECORD_COUNT = 64;

  /** Term prefixes: a record at or below the path, and a record directly in the directory. */
  private static final String TREE = "flette path filter v1 tree ";

  private static final String CHILD = "flette path filter v1 child ";

  private final Map<Integer, List<ByteString>> tokensByEpoch = new HashMap<>();

  /** Prepares the evaluation of a query. */
  public CommitFilter(List<FindCommits.Token> tokens) throws FormatException {
    for (FindCommits.Token token : tokens) {
      List<ByteString> values =
          tokensByEpoch.computeIfAbsent(token.getKeyEpoch(), _ -> new ArrayList<>());
      values.add(token.getValue());
      FormatException.checkRange("token count per key epoch", values.size(), 1, 2);
      FormatException.checkRange("token length", token.getValue().size(), TOKEN_BYTES, TOKEN_BYTES);
    }
  }

  /** Returns the filter of {@code segment}, whose body is encrypted with {@code key}. */
  public static ByteString encodeFilter(Segment segment, byte[] key) {
    Set<String> terms = new LinkedHashSet<>();
    boolean isExact = segment.records().size() <= MAX_EXACT_RECORD_COUNT;
    for (LogRecord record : segment.records()) {
      for (String path : record.listPaths()) {
        String directory = PathKeys.getParent(path);
        terms.add(isExact ? TREE + path : CHILD + directory);
        while (!directory.isEmpty() && terms.add(TREE + directory)) {
          directory = PathKeys.getParent(directory);
        }
      }
    }
    if (terms.size() > MAX_TERM_COUNT) {
      return ByteString.EMPTY;
    }
    Mac mac = createMac(key);
    long replicaId = segment.firstDot().replicaId();
    long counter = segment.firstDot().counter();
    ByteBuffer filter = ByteBuffer.allocate(terms.size() * FINGERPRINT_BYTES);
    // Sorted, so that a fingerprint's index does not reveal the depth of its term.
    terms.stream()
        .mapToInt(term -> computeFingerprint(computeToken(mac, term), replicaId, counter))
        .sorted()
        .forEach(value -> filter.put((byte) (value >> 16)).putShort((short) value));
    return ByteString.copyFrom(filter.array());
  }

  /** Returns the tokens that match every commit with a record at or below {@code path}. */
  public static List<FindCommits.Token> createTokens(String path, FolderKeys keys)
      throws IOException {
    List<FindCommits.Token> tokens = new ArrayList<>();
    for (int epoch = 0; epoch <= keys.getCurrentEpoch() && !path.isEmpty(); epoch++) {
      Mac mac = createMac(keys.getKey(epoch));
      for (String term : List.of(TREE + path, CHILD + PathKeys.getParent(path))) {
        tokens.add(
            FindCommits.Token.newBuilder()
                .setKeyEpoch(epoch)
                .setValue(computeToken(mac, term))
                .build());
      }
    }
    return tokens;
  }

  /** Returns false only if the well-formed {@code commit} has no record that the query selects. */
  public boolean matchesCommit(Commit commit) {
    ByteString filter = commit.getPathFilter();
    List<ByteString> tokens = tokensByEpoch.get(commit.getBody(0).getKeyEpoch());
    if (tokens == null || filter.isEmpty()) {
      return true;
    }
    for (ByteString token : tokens) {
      int expected = computeFingerprint(token, commit.getReplicaId(), commit.getFirstCounter());
      for (int offset = 0;
          offset + FINGERPRINT_BYTES <= filter.size();
          offset += FINGERPRINT_BYTES) {
        if (filter.byteAt(offset) == (byte) (expected >> 16)
            && filter.byteAt(offset + 1) == (byte) (expected >> 8)
            && filter.byteAt(offset + 2) == (byte) expected) {
          return true;
        }
      }
    }
    return false;
  }

  private static int computeFingerprint(ByteString token, long replicaId, long firstCounter) {
    ByteBuffer input = ByteBuffer.allocate(TOKEN_BYTES + 2 * Long.BYTES);
    token.copyTo(input);
    Hash hash = Hash.computeHash(input.putLong(replicaId).putLong(firstCounter).array());
    return (int) (hash.word0() >>> (Long.SIZE - FINGERPRINT_BYTES * Byte.SIZE));
  }

  private static ByteString computeToken(Mac mac, String term) {
    return ByteString.copyFrom(mac.doFinal(term.getBytes(UTF_8)), 0, TOKEN_BYTES);
  }

  private static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides HMAC-SHA-256", e);
    }
  }
}
