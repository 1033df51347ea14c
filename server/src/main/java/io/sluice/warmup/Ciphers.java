package io.sluice.warmup;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * TLS's cipher uses the processor's AES instructions only once its callers are fully compiled, which goes by the number of
 * calls. Downloads make few calls, of 16 KB each, and would run at a hundredth of the speed meanwhile. This makes many small ones.
 */
final class Ciphers {
    private static final String GCM = "AES/GCM/NoPadding";
    private static final int RECORDS = 12_000;
    private static final int MOST_BYTES = 80;
    private static final int TAG_BITS = 128;

    private Ciphers() {}

    static void exercise() throws GeneralSecurityException {
        SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
        Cipher sender = Cipher.getInstance(GCM);
        Cipher receiver = Cipher.getInstance(GCM);
        ByteBuffer record = ByteBuffer.allocate(MOST_BYTES + TAG_BITS / 8);
        byte[] header = new byte[5];
        for (int i = 0; i < RECORDS; i++) {
            GCMParameterSpec nonce = new GCMParameterSpec(
                    TAG_BITS, ByteBuffer.allocate(12).putInt(i).array());
            sender.init(Cipher.ENCRYPT_MODE, key, nonce);
            sender.updateAAD(header);
            sender.doFinal(record.slice(0, 16 + i % (MOST_BYTES - 16)), record);
            receiver.init(Cipher.DECRYPT_MODE, key, nonce);
            receiver.updateAAD(header);
            receiver.doFinal(record.flip().duplicate(), record);
            record.clear();
        }
    }
}
