# CONSOLE-F1: a second tap redrove another shipment

**Symptom.** A model tester tapped Redrive twice, 400 to 700 ms apart. The first row vanished in between, so the second tap redrove the next one.

**Cause.** The guard compared a button with the one that the mouse had last pointed at. A finger has no position between taps, so the guard let every tap pass.

**Fix.** `pointing.js` measures each command button after every change of the page. A tap or a pen counts only if its button has kept its position in the window, and finished no command, for a second. Scrolling does not count as a move.

Ignoring all taps for a second after a command was rejected: a slow command removes its row later, and another operator's command moves rows too.

**Cost.** A list that changes every second cannot be tapped until it is filtered.

**Test.** `ConsoleTest.tapOnAButtonThatHasJustMovedIsIgnored`, with Chromium's touch input.
