# A supervisor with over eight view keys was shut out

**Found by** an independent test of clients, run by a model.

**How it showed.** A gateway held the view keys of two firms, and the ports admitted only the first. Once the second had eight keys, every read was denied.

**Cause.** A connection proves at most eight keys, and the gateway chose the last eight of all files.

**Fix.** It now proves each party's newest key first. A supervisor of 40 firms needs more than eight even so, and cannot know which a port admits. So a port that takes up to 255 says that by the name `tidelog-key/2`. After the first eight it checks only those that it lists, so a stranger costs it no more than before. Trying other keys after a denial would have failed the first request at every port.

**Cost.** A new name in the handshake. At a port of 0.4.0 a gateway still proves only eight. A supervisor spends about 0.1 ms a key on each connection, by estimate.

**Test.** `a_supervisor_is_admitted_by_its_oldest_key_among_those_of_any_number_of_parties`.
