package no.flette.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Decodes the text files that users edit. */
public final class TextFiles {
  private static final String ENCODING_ERROR = "the file is not valid UTF-8; save it as UTF-8";

  private TextFiles() {}

  /** Returns the lines of UTF-8 {@code bytes}, without a byte-order mark or line terminators. */
  public static List<String> decodeLines(byte[] bytes) throws IOException {
    String text;
    try {
      text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IOException(ENCODING_ERROR, e);
    }
    // ASCII characters in UTF-16 are valid UTF-8, with NUL in every other byte.
    if (text.indexOf('\0') >= 0) {
      throw new IOException(ENCODING_ERROR);
    }
    return text.replaceFirst("^\\uFEFF", "").lines().toList();
  }
}
