package dev.dockslip.api.codec;

import dev.dockslip.api.dialect.AbsentProperties;
import dev.dockslip.api.dialect.PrimaryConstructor;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.objenesis.ObjenesisStd;
import org.objenesis.instantiator.ObjectInstantiator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;

/** Decodes a class that has no constructor for Jackson, by allocating it and setting its fields. */
final class ConstructorlessClasses extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      BeanDeserializerBuilder builder) {
    ValueInstantiator instantiator = builder.getValueInstantiator();
    Class<?> type = description.getBeanClass();
    if (!instantiator.canCreateUsingDefault()
        && !instantiator.canCreateFromObjectWith()
        && !instantiator.canCreateUsingDelegate()
        && !instantiator.canCreateUsingArrayDelegate()
        && !Modifier.isAbstract(type.getModifiers())
        && (storesAllFields(type) || isInitializedAfterwards(type))) {
      builder.setValueInstantiator(new Allocator(instantiator, type));
    }
    return builder;
  }

  static boolean isAllocator(ValueInstantiator instantiator) {
    return instantiator instanceof Allocator;
  }

  /** {@link AbsentProperties} then runs the constructor for the fields that are not stored. */
  private static boolean isInitializedAfterwards(Class<?> type) {
    return PrimaryConstructor.isKotlinClass(type)
        && Classes.hasOnlyOwnFields(type)
        && PrimaryConstructor.findConstructor(type).isPresent();
  }

  /** Any other field would stay without the value that its initializer gives it. */
  static boolean storesAllFields(Class<?> type) {
    if (Classes.isOpaque(type)) {
      return type == Object.class;
    }
    return storesAllFields(type.getSuperclass())
        && Arrays.stream(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .allMatch(Classes.getStoredFields(type)::contains);
  }

  private static final class Allocator extends ValueInstantiator.Delegating {
    private final ObjectInstantiator<?> allocator;

    Allocator(ValueInstantiator delegate, Class<?> type) {
      super(delegate);
      allocator = new ObjenesisStd(/* useCache= */ false).getInstantiatorOf(type);
    }

    @Override
    public boolean canInstantiate() {
      return true;
    }

    @Override
    public boolean canCreateUsingDefault() {
      return true;
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) {
      return allocator.newInstance();
    }
  }
}
