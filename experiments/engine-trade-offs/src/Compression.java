package dev.dockslip.engine.journal;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;

/** A block compressor. Both functions return the number of bytes written to the target. */
record Compression(String name, Function compressor, Function decompressor) {
  private static final int DICTIONARY_BYTES = 16 << 10;

  interface Function {
    int apply(byte[] source, int length, byte[] target);
  }

  static Compression createNone() {
    Function copy =
        (source, length, target) -> {
          System.arraycopy(source, 0, target, 0, length);
          return length;
        };
    return new Compression("none", copy, copy);
  }

  static Compression createLz4() {
    var compressor = LZ4Factory.fastestInstance().fastCompressor();
    var decompressor = LZ4Factory.fastestInstance().safeDecompressor();
    return new Compression(
        "lz4",
        (source, length, target) -> compressor.compress(source, 0, length, target, 0),
        (source, length, target) -> decompressor.decompress(source, 0, length, target, 0));
  }

  /** Creates zstd at level 1, with a dictionary trained on {@code samples} if there are any. */
  static Compression createZstd(List<byte[]> samples) {
    ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
    ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    if (!samples.isEmpty()) {
      byte[] dictionary = new byte[DICTIONARY_BYTES];
      long size = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), dictionary);
      dictionary = Arrays.copyOf(dictionary, Math.toIntExact(size));
      compressor.loadDict(dictionary);
      decompressor.loadDict(dictionary);
    }
    return new Compression(
        samples.isEmpty() ? "zstd" : "zstd-dict",
        (source, length, target) ->
            compressor.compressByteArray(target, 0, target.length, source, 0, length),
        (source, length, target) ->
            decompressor.decompressByteArray(target, 0, target.length, source, 0, length));
  }
}
