/* Preloaded, this makes a lie of every sync. */

int fsync(int file) { return 0; }

int fdatasync(int file) { return 0; }
