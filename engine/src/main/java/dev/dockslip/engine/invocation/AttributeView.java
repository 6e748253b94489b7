package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.StoredValue;
import dev.dockslip.protocol.Limits;
import java.util.Arrays;
import java.util.Optional;

/**
 * The view of a search attribute that handlers get. It is stored as one of the key's values.
 *
 * @param isDeclared if false, the attribute can only be read and cleared
 */
record AttributeView<T>(Attribute<T> attribute, boolean isDeclared, KeyData data, RunGuard guard)
    implements StoredValue<T> {

  @Override
  public Optional<T> get() {
    guard.checkActive();
    try {
      return Optional.ofNullable(data.getValue(attribute.getValueName()))
          .map(stored -> attribute.parseValue(new String(stored, UTF_8)));
    } catch (IllegalArgumentException exception) {
      throw guard.abortForState("the stored " + exception.getMessage(), exception);
    }
  }

  @Override
  public void set(T value) {
    guard.checkActive();
    if (!isDeclared) {
      throw new IllegalArgumentException(
          "attribute '" + attribute + "' is not declared in the handler's getAttributes");
    }
    if (value instanceof String text && !text.isEmpty()) {
      Limits.checkKey("the value of attribute '" + attribute + "'", text);
    }
    byte[] stored = attribute.encodeValue(value);
    if (!Arrays.equals(stored, data.getValue(attribute.getValueName()))) {
      data.mayHaveChangedAttributes = true;
      data.setValue(attribute.getValueName(), stored);
    }
  }

  @Override
  public void clear() {
    guard.checkActive();
    if (data.getValue(attribute.getValueName()) != null) {
      data.mayHaveChangedAttributes = true;
      data.removeValue(attribute.getValueName());
    }
  }
}
