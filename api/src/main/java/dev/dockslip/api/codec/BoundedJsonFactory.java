package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.ContentReference;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.ByteSourceJsonBootstrapper;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.sym.ByteQuadsCanonicalizer;
import tools.jackson.core.sym.CharsToNameCanonicalizer;

/**
 * Bounds the property names that parsers of byte arrays share. Jackson retains 6,000 names of up to
 * 50 kB each, and a parser copies them all to add one.
 */
public final class BoundedJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;
  private static final int MAX_SHARED_NAME_COUNT = 1000;
  static final int MAX_SHARING_DOCUMENT_BYTES = 4096;

  private record SymbolTables(ByteQuadsCanonicalizer bytes, CharsToNameCanonicalizer chars) {}

  private transient volatile @Nullable SymbolTables sharedTables;

  /** Creates a factory with the settings of {@code builder}. */
  public BoundedJsonFactory(JsonFactoryBuilder builder) {
    super(builder);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext readContext, IOContext ioContext, byte[] data, int offset, int length) {
    SymbolTables tables = selectTables(length);
    return new ByteSourceJsonBootstrapper(ioContext, data, offset, length)
        .constructParser(
            readContext,
            readContext.getStreamReadFeatures(_streamReadFeatures),
            readContext.getFormatReadFeatures(_formatReadFeatures),
            tables.bytes,
            tables.chars,
            _factoryFeatures);
  }

  /** Returns a parser whose first document will have {@code length} bytes. */
  ReusableParser createReusableParser(int length) {
    return new ReusableParser(
        _createContext(ContentReference.redacted(), /* resourceManaged= */ false),
        _streamReadFeatures,
        _formatReadFeatures,
        selectTables(length).bytes.makeChild(_factoryFeatures));
  }

  private SymbolTables selectTables(int length) {
    return length > MAX_SHARING_DOCUMENT_BYTES ? createTables() : getSharedTables();
  }

  private SymbolTables getSharedTables() {
    SymbolTables tables = sharedTables;
    if (tables == null || tables.bytes.size() + tables.chars.size() > MAX_SHARED_NAME_COUNT) {
      tables = createTables();
      sharedTables = tables;
    }
    return tables;
  }

  private SymbolTables createTables() {
    return new SymbolTables(
        ByteQuadsCanonicalizer.createRoot(), CharsToNameCanonicalizer.createRoot(this));
  }
}
