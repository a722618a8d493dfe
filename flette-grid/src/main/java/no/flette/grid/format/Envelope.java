package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of a stored message: a format version byte, the message, and the big-endian CRC32C of
 * both. Protobuf alone accepts input that is truncated at a field boundary.
 *
 * @param formatName names the format in error messages
 * @param formatVersion the version that is written; every version from 1 to it is read
 * @param maxBytes the limit on the size, including the framing
 */
public record Envelope(String formatName, int formatVersion, int maxBytes) {
  private static final int VERSION_BYTES = 1;
  private static final int FRAMING_BYTES = VERSION_BYTES + Integer.BYTES;

  int getMaxMessageBytes() {
    return maxBytes - FRAMING_BYTES;
  }

  /** Returns the framed message. Throws IllegalArgumentException if it exceeds the limit. */
  public byte[] wrapMessage(MessageLite message) {
    int messageBytes = message.getSerializedSize();
    if (messageBytes > getMaxMessageBytes()) {
      throw new IllegalArgumentException(
          formatName + " of " + messageBytes + " bytes exceeds the limit of " + maxBytes);
    }
    ByteBuffer buffer = ByteBuffer.allocate(messageBytes + FRAMING_BYTES);
    buffer.put((byte) formatVersion).put(message.toByteArray());
    return buffer.putInt(computeChecksum(buffer.array())).array();
  }

  /** Verifies the framing of {@code bytes} and parses the message. */
  public <T> T unwrapMessage(byte[] bytes, Parser<T> parser) throws FormatException {
    checkRange(formatName + " size in bytes", bytes.length, FRAMING_BYTES, maxBytes);
    if (ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new FormatException(formatName + " checksum does not match");
    }
    int version = getFormatVersion(bytes);
    if (version == 0 || version > formatVersion) {
      FormatException.checkVersion(formatName, version, formatVersion);
    }
    try {
      return parser.parseFrom(bytes, VERSION_BYTES, bytes.length - FRAMING_BYTES);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException(formatName + " is malformed: " + e.getMessage(), e);
    }
  }

  static int getFormatVersion(byte[] framed) {
    return Byte.toUnsignedInt(framed[0]);
  }

  private static int computeChecksum(byte[] framed) {
    CRC32C checksum = new CRC32C();
    checksum.update(framed, 0, framed.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
