//! The budget's rules, on a paused clock.

use super::*;
use tokio::{task::JoinSet, time::sleep};

const MIB: usize = 1 << 20;

fn budget() -> Arc<Budget> {
    Budget::new(128 * MIB, CancellationToken::new())
}

async fn fill(budget: &Arc<Budget>, bytes: usize) -> Vec<Reservation> {
    let mut reservations = Vec::new();
    while let Ok(reservation) = budget.reserve(Line::Reads, bytes).await {
        reservations.push(reservation);
    }
    reservations
}

async fn upload(budget: &Arc<Budget>, bytes: usize) -> Option<Reservation> {
    let mut reservation = budget.reservation(Line::Uploads);
    (reservation.wait_for(bytes, patience(bytes), true).await == Wait::Granted).then_some(reservation)
}

/// Clients that upload one value after another to a disk of 100 MiB/s. Gives the longest wait for memory.
async fn longest_wait(budget: &Arc<Budget>, sizes: impl Iterator<Item = usize>) -> Duration {
    let (disk, mut clients) = (Arc::new(tokio::sync::Mutex::new(())), JoinSet::new());
    for bytes in sizes {
        let (budget, disk) = (budget.clone(), disk.clone());
        clients.spawn(async move {
            let mut longest = Duration::ZERO;
            for _ in 0..20 {
                let began = Instant::now();
                let _reservation = upload(&budget, bytes).await.expect("nobody is refused");
                assert!(budget.used_bytes() <= (32 + 16 + 4) * MIB, "the queue for the disk stays short");
                longest = longest.max(began.elapsed());
                let _writing = disk.lock().await;
                sleep(Duration::from_millis((10 * bytes / MIB) as u64)).await;
            }
            longest
        });
    }
    clients.join_all().await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_among_smaller_ones_waits_only_for_those_ahead() {
    let budget = budget();
    let sizes = std::iter::repeat_n(2 * MIB, 200).chain([16 * MIB]);
    let one_round = Duration::from_millis(200 * 20 + 160);
    assert!(longest_wait(&budget, sizes).await < one_round.mul_f64(1.1));
    assert_eq!(budget.used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn small_uploads_and_reads_pass_a_long_line() {
    let budget = budget();
    let others = async {
        sleep(Duration::from_secs(20)).await;
        let began = Instant::now();
        drop(budget.reserve(Line::Uploads, 2 * MIB).await.unwrap());
        assert_eq!(began.elapsed(), Duration::ZERO);
        drop(budget.reserve(Line::Reads, 16 * MIB).await.unwrap());
        assert!(began.elapsed() <= Duration::from_millis(2 * 160));
    };
    let (longest, ()) = tokio::join!(longest_wait(&budget, std::iter::repeat_n(16 * MIB, 30)), others);
    assert!(longest > Duration::from_secs(4));
}

#[tokio::test(start_paused = true)]
async fn a_line_that_moves_but_is_too_long_refuses_in_time() {
    let (budget, disk, mut clients) = (budget(), Arc::new(tokio::sync::Mutex::new(())), JoinSet::new());
    for _ in 0..100 {
        let (budget, disk, began) = (budget.clone(), disk.clone(), Instant::now());
        clients.spawn(async move {
            let reservation = budget.reserve(Line::Uploads, 16 * MIB).await;
            assert!(began.elapsed() <= MOST_PATIENCE + LOOK_AGAIN);
            let (_reservation, _writing) = (reservation.ok()?, disk.lock().await);
            sleep(Duration::from_millis(160)).await;
            Some(())
        });
    }
    let stored = clients.join_all().await.into_iter().flatten().count();
    assert_eq!(stored, 2 + 5000 / 160, "the disk was busy throughout");
}

/// The store takes 100 uploads a second.
#[tokio::test(start_paused = true)]
async fn in_a_surge_each_upload_is_refused_at_once_or_stored_in_time() {
    for times in [2, 5] {
        let (budget, disk, mut clients) = (budget(), Arc::new(tokio::sync::Mutex::new(())), JoinSet::new());
        for _ in 0..1000 * times {
            let (budget, disk, began) = (budget.clone(), disk.clone(), Instant::now());
            clients.spawn(async move {
                let Some(_reservation) = upload(&budget, MIB / 3).await else { return Err(began.elapsed()) };
                let _writing = disk.lock().await;
                sleep(Duration::from_millis(10)).await;
                Ok(began.elapsed())
            });
            sleep(Duration::from_millis(10) / times).await;
        }
        let answers = clients.join_all().await;
        let late = answers.iter().filter(|it| it.map_or_else(|took| !took.is_zero(), |took| took.as_secs() >= 2));
        assert_eq!(late.count(), 0, "at {times} times");
        assert!(answers.iter().flatten().count() > 1000, "the disk was not busy throughout");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_stands_still_or_a_stop_ends_the_wait() {
    let budget = budget();
    let (reservations, began) = (fill(&budget, 16 * MIB).await, Instant::now());
    assert!(budget.reserve(Line::Uploads, 16 * MIB).await.is_err());
    assert_eq!(began.elapsed(), STANDSTILL);
    budget.draining.cancel();
    assert!(budget.reserve(Line::Uploads, 16 * MIB).await.is_err());
    assert_eq!(began.elapsed(), STANDSTILL + LOOK_AGAIN);
    drop(reservations);
    assert_eq!(budget.used_bytes(), 0);
}

/// Fills the budget with transfers of this speed, has one more wait, and tells which were cut off for it.
async fn cut_off_at(mib_per_s: usize, before_the_wait: Duration) -> Vec<bool> {
    let (budget, mut clients) = (budget(), Vec::new());
    for mut reservation in fill(&budget, 16 * MIB).await {
        let (caller, cut_off) = (Caller::default(), CancellationToken::new());
        reservation.begin_transfer(&caller, Some(cut_off.clone()));
        clients.push(cut_off.clone());
        tokio::spawn(cut_off.run_until_cancelled_owned(async move {
            while caller.link.moved_bytes() < 16 * MIB {
                caller.link.count(mib_per_s * MIB / 100);
                sleep(Duration::from_millis(10)).await;
            }
            drop(reservation);
        }));
    }
    sleep(before_the_wait).await;
    assert!(clients.iter().all(|client| !client.is_cancelled()), "nobody needed the memory yet");
    assert!(budget.reserve(Line::Uploads, 16 * MIB).await.is_ok());
    clients.iter().map(CancellationToken::is_cancelled).collect()
}

#[tokio::test(start_paused = true)]
async fn a_waiter_cuts_off_the_newest_slow_clients() {
    for mib_per_s in [0, 2] {
        let cut = cut_off_at(mib_per_s, Duration::from_secs(3)).await;
        assert_eq!(cut, [false, false, false, false, true, true, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_does_not_wait_for_a_whole_crowd_of_stalled_clients() {
    let (budget, mut stalled) = (budget(), JoinSet::new());
    for _ in 0..300 {
        let budget = budget.clone();
        stalled.spawn(async move {
            let (mut reservation, cut_off) =
                (budget.reserve(Line::Uploads, 16 * MIB).await.ok()?, CancellationToken::new());
            reservation.begin_transfer(&Caller::default(), Some(cut_off.clone()));
            cut_off.cancelled().await;
            Some(())
        });
    }
    sleep(Duration::from_secs(2)).await;
    let began = Instant::now();
    assert!(budget.reserve(Line::Uploads, 16 * MIB).await.is_ok());
    assert!(began.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn uploads_that_are_slow_to_arrive_hold_nobody_up() {
    let (budget, began, mut reservations) = (budget(), Instant::now(), Vec::new());
    for _ in 0..6 {
        reservations.push(budget.reserve(Line::Uploads, 16 * MIB).await.unwrap());
        reservations.last_mut().unwrap().begin_transfer(&Caller::default(), Some(CancellationToken::new()));
    }
    assert_eq!(began.elapsed(), 2 * LOOK_AGAIN);
    assert!(reservations.iter_mut().all(|reservation| reservation.arrived(16 * MIB, Duration::MAX)));
    assert!(budget.reserve(Line::Uploads, 16 * MIB).await.is_err(), "now they are queued for the disk");
}

#[tokio::test(start_paused = true)]
async fn clients_that_share_a_gigabit_link_are_not_slow() {
    assert_eq!(cut_off_at(15, Duration::ZERO).await, [false; 7]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_refused_if_the_store_would_not_answer_in_its_time() {
    let gate = crate::Gate::new(crate::Limits::default(), std::env::temp_dir());
    // Its body takes this long to be read, as on a starved node, and the store then takes that long.
    let is_taken = async |reading_s, storing_s| {
        let body = futures_util::stream::once(async {
            sleep(Duration::from_secs(reading_s)).await;
            Ok::<_, ()>(bytes::Bytes::from("value"))
        });
        let began = Instant::now();
        let gathered = gate.gather(&Caller::default(), body, Some(5)).await;
        assert!(began.elapsed() < Duration::from_secs(8));
        sleep(Duration::from_secs(storing_s)).await;
        gathered.is_ok()
    };
    assert_eq!([is_taken(60, 0).await, is_taken(7, 0).await], [false, true]);
    assert_eq!([is_taken(0, 3).await, is_taken(4, 0).await], [true, false]);
    assert_eq!([is_taken(0, 8).await, is_taken(1, 0).await, is_taken(6, 0).await], [true; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_page_that_goes_over_its_room_is_read_although_it_can_never_grow_at_once() {
    let (gate, rooms) = (crate::Gate::new(crate::Limits::default(), std::env::temp_dir()), Mutex::new(Vec::new()));
    let read = async |room_bytes| {
        // A later ticket, for more than is ever free.
        let mut state = gate.budget.state();
        let later = state.ledger.draw();
        drop(state.ledger.join(Line::Reads, later, 128 * MIB));
        rooms.lock().unwrap().push(room_bytes);
        Ok(room_bytes as usize + 100)
    };
    let need = |&bytes: &usize| crate::download::Need { bytes, whole: true };
    let (bytes, _reservation) = gate.fetch(&Caller::default(), 20 * MIB, Duration::ZERO, &read, need).await.unwrap();
    assert_eq!((bytes, rooms.lock().unwrap().len(), gate.body_bytes()), (20 * MIB + 100, 2, bytes));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_late_because_it_stood_in_line_is_refused_as_overload() {
    let gate = crate::Gate::new(crate::Limits::default(), std::env::temp_dir());
    let outcome = async |line_s, store_s| {
        let (caller, others) = (Caller::default(), gate.reserve(112 * MIB).await.unwrap());
        tokio::spawn(async move {
            sleep(Duration::from_secs(line_s)).await;
            drop(others);
        });
        let read = |_| async move {
            sleep(Duration::from_secs(store_s)).await;
            Ok(())
        };
        let need = |_: &()| crate::download::Need { bytes: 0, whole: true };
        caller.in_time(true, || gate.fetch(&caller, 16 * MIB, Duration::ZERO, read, need)).await.flatten().err()
    };
    assert_eq!(outcome(2, 7).await, None);
    assert_eq!(outcome(2, 8).await, Some(Error::Overloaded(Limit::Memory)));
    assert_eq!(outcome(0, 10).await, Some(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_slow_download_gives_way_to_a_long_line_but_not_to_a_short_one() {
    for (waiters, gives_way) in [(1, false), (20, true)] {
        let (budget, caller, mut line) = (budget(), Caller::default(), JoinSet::new());
        let mut download = budget.reserve(Line::Reads, 16 * MIB).await.unwrap();
        download.begin_transfer(&caller, None);
        let _others = budget.reserve(Line::Reads, 96 * MIB).await.unwrap();
        for _ in 0..waiters {
            let budget = budget.clone();
            line.spawn(async move { budget.reserve(Line::Reads, 16 * MIB).await });
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(caller.link.should_spool(&std::task::Context::from_waker(std::task::Waker::noop())), gives_way);
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_get_less_while_the_node_is_short_of_memory() {
    let gate = crate::Gate::new(crate::Limits::default(), std::env::temp_dir());
    let is_short = tokio::sync::watch::Sender::new(false);
    gate.give_way(is_short.subscribe());
    let held = fill(&gate.budget, 16 * MIB).await;
    assert_eq!(held.len(), 7);

    is_short.send_replace(true);
    sleep(Duration::from_millis(1)).await;
    assert!(gate.reserve(16 * MIB).await.is_err(), "more is held than there is now");
    assert!(gate.reserve(MIB).await.is_ok(), "small bodies still go out of turn");
    drop(held);
    let held = fill(&gate.budget, 16 * MIB).await;
    assert_eq!(held.len(), 3);

    let (waited, _) = tokio::join!(gate.reserve(16 * MIB), async { is_short.send_replace(false) });
    assert!(waited.is_ok(), "one who waits is served as soon as the shortage ends");
}
