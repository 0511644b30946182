//! Counts the writes in a line, so that a full line turns away only those like the ones that fill it.

const DWARFED_BY: u64 = 64;

#[derive(Default)]
pub struct Backlog {
    writes: u64,
    bytes: u64,
}

impl Backlog {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, bytes: u64) {
        self.writes += 1;
        self.bytes += bytes;
    }

    pub fn remove(&mut self, bytes: u64) {
        self.writes -= 1;
        self.bytes -= bytes;
    }

    /// Whether a write is so much smaller than their average that holding it back would gain nothing. Each one that is
    /// let in lowers the average, so together they add only a little.
    pub fn dwarfs(&self, bytes: u64) -> bool {
        bytes * self.writes * DWARFED_BY < self.bytes
    }

    pub fn turns_away(&self, bytes: u64, most_bytes: u64) -> bool {
        self.bytes > most_bytes && !self.dwarfs(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_writes_pass_a_full_line_of_large_ones_but_cannot_swell_it() {
        let (mut backlog, most_bytes) = (Backlog::default(), 128 << 20);
        while !backlog.turns_away(16 << 20, most_bytes) {
            backlog.add(16 << 20);
        }
        let full_bytes = backlog.bytes;
        while !backlog.turns_away(8000, most_bytes) {
            backlog.add(8000);
        }
        assert!((100 * 8000..full_bytes / 60).contains(&(backlog.bytes - full_bytes)));
    }
}
