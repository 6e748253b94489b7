package dev.dockslip.testkit;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The static state that an application's handlers change. A new process would lose it, but all runs
 * of a test share one JVM, so this resets it instead.
 */
final class StaticState {
  private final Set<StaticCell> cells = new LinkedHashSet<>();
  private final Set<StaticCell> writtenCells = new LinkedHashSet<>();

  /** Saves the initial contents of the cells of {@code application}, unless they are known. */
  static List<StaticCell> listCells(Application application) {
    return ApplicationClasses.listClasses(application).stream()
        .flatMap(type -> StaticCell.listCells(type).stream())
        .toList();
  }

  void addApplication(Application application) {
    cells.addAll(listCells(application));
  }

  /** Runs {@code handler}, and notes the cells that it changes. */
  void recordWrites(Runnable handler) {
    Map<StaticCell, List<@Nullable Object>> contentsByCell = readCells();
    handler.run();
    for (StaticCell cell : cells) {
      if (!cell.hasContents(requireNonNull(contentsByCell.get(cell)))) {
        writtenCells.add(cell);
      }
    }
  }

  boolean hasWrites() {
    return !writtenCells.isEmpty();
  }

  /**
   * Returns whether a cell has changed, but not in a recorded handler. An earlier test may have
   * filled it, so that the handlers now write what it already has.
   */
  boolean hasUnexplainedChanges() {
    return cells.stream()
        .anyMatch(cell -> !writtenCells.contains(cell) && !cell.hasContents(cell.initialContents));
  }

  void resetAllCells() {
    cells.forEach(cell -> cell.writeContents(cell.initialContents));
  }

  void resetWrittenCells() {
    writtenCells.forEach(cell -> cell.writeContents(cell.initialContents));
  }

  /** Runs {@code action}, and then gives all cells their present contents again. */
  void runAndRestore(Runnable action) {
    Map<StaticCell, List<@Nullable Object>> contentsByCell = readCells();
    try {
      action.run();
    } finally {
      for (Map.Entry<StaticCell, List<@Nullable Object>> entry : contentsByCell.entrySet()) {
        entry.getKey().writeContents(entry.getValue());
      }
    }
  }

  private Map<StaticCell, List<@Nullable Object>> readCells() {
    Map<StaticCell, List<@Nullable Object>> contentsByCell = new LinkedHashMap<>();
    cells.forEach(cell -> contentsByCell.put(cell, cell.readContents()));
    return contentsByCell;
  }
}
