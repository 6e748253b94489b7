package dev.dockslip.engine.journal;

import org.jspecify.annotations.Nullable;

/**
 * The value of a point row, divided for {@link Journal#patch}. Section 0, the <em>head</em>, is
 * logged whole, so it can be read without the row. Each other section is logged as a {@link Delta},
 * which can be undone without the other sections. An absent row has empty sections.
 */
public record SectionedRow(byte[] bytes, int... endOffsets) {
  /** Returns {@code value} as one section after an empty head. */
  public static SectionedRow of(byte @Nullable [] value) {
    return value == null ? of(RowWriter.EMPTY_VALUE) : new SectionedRow(value, 0, value.length);
  }

  public int getLength() {
    return endOffsets[endOffsets.length - 1];
  }
}
