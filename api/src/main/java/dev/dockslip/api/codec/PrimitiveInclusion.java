package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.api.dialect.DialectIntrospector;
import java.lang.reflect.Modifier;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClassResolver;
import tools.jackson.databind.introspect.AnnotatedMember;

/**
 * Exempts primitives, which are never null, from their class's {@code @JsonInclude(NON_NULL)}. The
 * JSON stays the same, but Blackbird generates no code for a property that omits null.
 */
class PrimitiveInclusion extends DialectIntrospector {
  private static final long serialVersionUID = 1;

  PrimitiveInclusion(boolean isState) {
    super(isState);
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
    JsonInclude.Value inclusion = super.findPropertyInclusion(config, annotated);
    return inclusion.getValueInclusion() == JsonInclude.Include.USE_DEFAULTS
            && annotated instanceof AnnotatedMember member
            && member.getRawType().isPrimitive()
            && omitsOnlyNull(config, member.getDeclaringClass())
        ? inclusion.withValueInclusion(JsonInclude.Include.ALWAYS)
        : inclusion;
  }

  /** Returns false unless {@code type} is final, because a subclass may omit further values. */
  private boolean omitsOnlyNull(MapperConfig<?> config, Class<?> type) {
    return Modifier.isFinal(type.getModifiers())
        && super.findPropertyInclusion(
                    config, AnnotatedClassResolver.resolveWithoutSuperTypes(config, type))
                .getValueInclusion()
            == JsonInclude.Include.NON_NULL;
  }
}
