//! Clears rows that a node keeps for itself, and that seldom exist. A flag spares it the look for them.

use super::moves::{LOOK_EVERY, REST_FACTOR};
use crate::{
    cx::Cx,
    replicas::Replicas,
    task::{Served, survive},
};

/// Whoever adds a row sets the flag. `clear` returns whether it has left none.
pub(super) async fn clear_forever<F: Future<Output = Served<bool>>>(
    cx: &Cx,
    mut has_any: bool,
    flag: fn(&mut Replicas) -> &mut bool,
    clear: impl Fn() -> F,
) -> Served<()> {
    let mut rest = LOOK_EVERY;
    loop {
        cx.sleep(rest).await;
        let began = cx.now();
        has_any |= cx.with(|replicas, _| std::mem::take(flag(replicas)));
        has_any = has_any && survive(clear().await)? != Some(true);
        rest = LOOK_EVERY.max((cx.now() - began) * REST_FACTOR);
    }
}
