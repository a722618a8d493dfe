package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import no.flette.grid.format.Envelope;
import no.flette.grid.proto.KeyBackupContent;
import no.flette.grid.proto.KeyBackupProto;
import org.bouncycastle.crypto.generators.SCrypt;

/**
 * The administrator key under a passphrase.
 *
 * @param membership names servers from which a recovered key can fetch the later statements
 */
public record KeyBackup(Administrator administrator, Membership membership) {
  public static final int MIN_PASSPHRASE_LENGTH = 12;

  private static final Envelope ENVELOPE = new Envelope("administrator key backup", 1, 1 << 30);

  // Format version 1 fixes these scrypt parameters, which take 128 MiB.
  private static final int SCRYPT_COST = 1 << 17;
  private static final int SCRYPT_BLOCK_SIZE = 8;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  public byte[] encryptBackup(String passphrase, RandomGenerator random) throws IOException {
    if (passphrase.length() < MIN_PASSPHRASE_LENGTH) {
      throw new IOException(
          "the passphrase has %d characters; the minimum is %d"
              .formatted(passphrase.length(), MIN_PASSPHRASE_LENGTH));
    }
    ByteString salt = Secrets.generateSecret(random);
    byte[] content =
        KeyBackupContent.newBuilder()
            .setAdministratorKey(ByteString.copyFrom(administrator.toBytes()))
            .setMembership(ByteString.copyFrom(membership.toBytes()))
            .build()
            .toByteArray();
    byte[] ciphertext = applyCipher(Cipher.ENCRYPT_MODE, passphrase, salt, content);
    return ENVELOPE.wrapMessage(
        KeyBackupProto.newBuilder()
            .setSalt(salt)
            .setCiphertext(ByteString.copyFrom(ciphertext))
            .build());
  }

  public static KeyBackup decryptBackup(byte[] bytes, String passphrase) throws IOException {
    KeyBackupProto proto = ENVELOPE.unwrapMessage(bytes, KeyBackupProto.parser());
    Secrets.checkKeyLength("administrator key backup's salt", proto.getSalt());
    KeyBackupContent content =
        KeyBackupContent.parseFrom(
            applyCipher(
                Cipher.DECRYPT_MODE,
                passphrase,
                proto.getSalt(),
                proto.getCiphertext().toByteArray()));
    return new KeyBackup(
        Administrator.parseKeys(content.getAdministratorKey().toByteArray()),
        Membership.parseMembership(
            content.getMembership().toByteArray(), SignatureVerifier.ED25519));
  }

  /** Each salt gives a key that encrypts one message, so the nonce is constant. */
  private static byte[] applyCipher(int mode, String passphrase, ByteString salt, byte[] input)
      throws IOException {
    byte[] key =
        SCrypt.generate(
            Names.toNfc(passphrase).getBytes(StandardCharsets.UTF_8),
            salt.toByteArray(),
            SCRYPT_COST,
            SCRYPT_BLOCK_SIZE,
            1,
            Secrets.KEY_BYTES);
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(key, "AES"),
          new GCMParameterSpec(TAG_BITS, new byte[NONCE_BYTES]));
      return cipher.doFinal(input);
    } catch (AEADBadTagException error) {
      throw new IOException("the passphrase does not decrypt the backup", error);
    } catch (GeneralSecurityException error) {
      throw new AssertionError("every JDK supports AES-256-GCM", error);
    }
  }
}
