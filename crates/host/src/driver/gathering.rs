use oncekv_node::Now;
use oncekv_types::Moment;
use std::time::Duration;
#[derive(Default)]
pub struct Gathering {
    until: Option<Moment>,
}
impl Gathering {
    pub fn until(&self) -> Option<Moment> {
        self.until
    }
    pub fn on_turn(&mut self, now: Now, requests: usize) {
        let us = *crate::X_GATHER;
        if requests > 0 && us > 0 {
            let phase = if us % 10 == 1 {
                std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 % us
            } else {
                0
            };
            self.until = Some(now.moment + Duration::from_micros(us - phase));
        }
    }
}
