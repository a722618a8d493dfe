package no.flette.simulation.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Seeded mutations of bytes, text and protobuf messages. A message is mutated field by field and
 * without its schema, which also reaches the messages that are serialized into byte fields.
 */
public final class Mutator {
  private static final int MAX_DEPTH = 12;
  private static final int MAX_DONOR_COUNT = 512;
  private static final int MAX_REPEATED_BYTES = 64 << 10;
  private static final int[] BOUNDARY_EXPONENTS = {0, 1, 3, 8, 16, 20, 23, 30, 31, 32, 61, 62, 63};
  private static final List<String> TOKENS =
      List.of(
          "",
          "/",
          "..",
          "../",
          ".",
          "\\",
          "\0",
          "\r\n",
          "\n",
          " ",
          "#",
          "!",
          "*",
          "**/",
          "?",
          "[",
          "]",
          "[^",
          "[[:alpha:]]",
          "[z-a]",
          "=",
          "\"",
          ":",
          "-",
          "%s",
          "\ufeff",
          "a\u030a",
          "\u0130",
          ".flette",
          "99999999999999999999",
          "9223372036854775807",
          "x".repeat(300));

  /** {@code payload} is the value of a length-delimited field, and {@code number} of any other. */
  private record Field(int tag, long number, ByteString payload) {}

  private final RandomGenerator random;

  /** Fields of earlier inputs, which supply valid IDs and hashes in the wrong context. */
  private final List<Field> donors = new ArrayList<>();

  public Mutator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns {@code message} with one to three changed fields. */
  public byte[] mutateMessage(byte[] message) {
    ByteString result = ByteString.copyFrom(message);
    for (int count = drawMutationCount(); count > 0; count--) {
      result = mutateFields(result, 0);
    }
    return result.toByteArray();
  }

  /** Returns {@code bytes} with one to three changed ranges. */
  public byte[] mutateBytes(byte[] bytes) {
    ByteString result = ByteString.copyFrom(bytes);
    for (int count = drawMutationCount(); count > 0; count--) {
      result = mutateRange(result);
    }
    return result.toByteArray();
  }

  private int drawMutationCount() {
    return random.nextBoolean() ? 1 : random.nextInt(1, 4);
  }

  private ByteString mutateFields(ByteString message, int depth) {
    List<Field> fields = parseFields(message);
    if (fields.isEmpty() || depth > MAX_DEPTH || random.nextInt(30) == 0) {
      return mutateRange(message);
    }
    int index = random.nextInt(fields.size());
    // Most of a message's structure is in its nested fields.
    if (fields.get(index).payload().isEmpty()) {
      index = random.nextInt(fields.size());
    }
    Field field = fields.get(index);
    Field donor = exchangeDonor(field);
    switch (random.nextInt(20)) {
      case 0, 1 -> fields.remove(index);
      case 2 -> fields.addAll(index, Collections.nCopies(drawCopyCount(field.payload()), field));
      case 3 -> fields.set(index, new Field(field.tag(), donor.number(), donor.payload()));
      case 4 ->
          fields.add(
              new Field(drawTag(WireFormat.WIRETYPE_VARINT), drawNumber(0), ByteString.EMPTY));
      case 5 ->
          fields.set(
              index,
              new Field(
                  drawTag(WireFormat.getTagWireType(field.tag())),
                  field.number(),
                  field.payload()));
      default ->
          fields.set(
              index,
              new Field(
                  field.tag(),
                  drawNumber(field.number()),
                  mutateFields(field.payload(), depth + 1)));
    }
    return encodeFields(fields);
  }

  private Field exchangeDonor(Field field) {
    if (donors.size() < MAX_DONOR_COUNT) {
      donors.add(field);
    }
    return donors.set(random.nextInt(donors.size()), field);
  }

  private ByteString mutateRange(ByteString bytes) {
    int start = random.nextInt(bytes.size() + 1);
    int end = Math.min(bytes.size(), start + random.nextInt(9));
    ByteString prefix = bytes.substring(0, start);
    ByteString range = bytes.substring(start, end);
    ByteString suffix = bytes.substring(end);
    return switch (random.nextInt(8)) {
      case 0 -> prefix;
      case 1 -> prefix.concat(suffix);
      case 2 ->
          prefix
              .concat(ByteString.copyFrom(Collections.nCopies(drawCopyCount(range), range)))
              .concat(suffix);
      case 3, 4 ->
          prefix.concat(drawToken()).concat(random.nextBoolean() ? range.concat(suffix) : suffix);
      case 5 -> prefix.concat(encodeVarint(drawNumber(0))).concat(suffix);
      default -> {
        byte[] replacement = new byte[range.size()];
        random.nextBytes(replacement);
        yield prefix.concat(ByteString.copyFrom(replacement)).concat(suffix);
      }
    };
  }

  private ByteString drawToken() {
    return ByteString.copyFromUtf8(TOKENS.get(random.nextInt(TOKENS.size())));
  }

  private int drawCopyCount(ByteString element) {
    return random.nextInt(4) > 0
        ? 2
        : 1 + random.nextInt(1 + MAX_REPEATED_BYTES / (32 + element.size()));
  }

  private int drawTag(int wireType) {
    return random.nextInt(1, random.nextBoolean() ? 8 : 52) << 3 | wireType;
  }

  private long drawNumber(long current) {
    long boundary = 1L << BOUNDARY_EXPONENTS[random.nextInt(BOUNDARY_EXPONENTS.length)];
    return switch (random.nextInt(5)) {
      case 0 -> current + random.nextInt(-2, 3);
      case 1 -> -boundary;
      case 2 -> random.nextLong() >>> random.nextInt(Long.SIZE);
      default -> boundary + random.nextInt(-2, 2);
    };
  }

  /** Returns no field unless all of {@code bytes} is a message. */
  private static List<Field> parseFields(ByteString bytes) {
    List<Field> fields = new ArrayList<>();
    CodedInputStream input = bytes.newCodedInput();
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        fields.add(
            switch (WireFormat.getTagWireType(tag)) {
              case WireFormat.WIRETYPE_VARINT ->
                  new Field(tag, input.readInt64(), ByteString.EMPTY);
              case WireFormat.WIRETYPE_FIXED64 ->
                  new Field(tag, input.readFixed64(), ByteString.EMPTY);
              case WireFormat.WIRETYPE_FIXED32 ->
                  new Field(tag, input.readFixed32(), ByteString.EMPTY);
              case WireFormat.WIRETYPE_LENGTH_DELIMITED -> new Field(tag, 0, input.readBytes());
              default -> throw new IOException("unsupported wire type in tag " + tag);
            });
      }
      return fields;
    } catch (IOException _) {
      return List.of();
    }
  }

  private static ByteString encodeFields(List<Field> fields) {
    return encodeValues(output -> {
      for (Field field : fields) {
        output.writeUInt32NoTag(field.tag());
        switch (WireFormat.getTagWireType(field.tag())) {
          case WireFormat.WIRETYPE_VARINT -> output.writeInt64NoTag(field.number());
          case WireFormat.WIRETYPE_FIXED64 -> output.writeFixed64NoTag(field.number());
          case WireFormat.WIRETYPE_FIXED32 -> output.writeFixed32NoTag((int) field.number());
          default -> output.writeBytesNoTag(field.payload());
        }
      }
    });
  }

  private static ByteString encodeVarint(long value) {
    return encodeValues(output -> output.writeInt64NoTag(value));
  }

  private interface Encoder {
    void writeValues(CodedOutputStream output) throws IOException;
  }

  private static ByteString encodeValues(Encoder encoder) {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 64);
    try {
      encoder.writeValues(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }
}
