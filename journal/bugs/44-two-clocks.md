# 44: a peer that started beside one wrong clock never became ready

**Found by** the simulation, earlier, and then written into the manual in place of a fix.

**How it showed.** With one peer down and one wrong clock, a peer that restarted had two readings that disagreed. It rightly took neither, and so stayed unready until the third peer came back.

**Cause.** It ignored what its neighbour knew. The peer that had run on still had its reading of the third clock, and so knew which of the two was wrong.

**Fix.** A ping's reply says how far cluster time is from the replier's clock, but only if that rests on three clocks. A peer with two readings that disagree takes that. Hearsay is never passed on, so two peers cannot confirm each other.

An older peer sends no such number, but tells sources its time, and has none unless two clocks agree. So a peer whose clock disagrees with an older one's asks it as a source would (`RollTest.OfTwoClocks...`).
With one of three members down, a second that restarts has no ledger anyway, so all this helps where a link is cut or there are more peers.

**Left.** If both have started since the third went down, nothing tells which clock is right, and both wait. That is three faults at once.

**Tests.** `Either/WrongClock.*`.

**Cost.** Two numbers in a ping's reply.
