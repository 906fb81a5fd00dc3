# Bug 280: a drain of an empty rack takes room that was promised

**Fixed.** An independent test with several operators found it.

Admission accepted at once any job that had no VM to move. A drain of an empty rack thus closed hosts that an earlier drain counted on, and that drain ended partial.

Such a job now has the moves that it displaces placed again, and is refused if one finds no room. `TestADrainOfAnEmptyRackTakesNoRoomFromAnEarlierDrain` covers that.
It is not refused if they only take longer.
