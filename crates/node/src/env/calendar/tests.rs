use super::*;

#[test]
fn a_peer_that_has_measured_an_outage_undoes_no_doubt_of_a_leap_after_it() {
    let (at, outage_ms) = (|seconds| Moment(Duration::from_secs(seconds)), 3_600_000);
    let time = TrustedTime { unix_ms: 1_000_000, kept_ms: FIRST_KEPT_MS, ..TrustedTime::default() };
    // The clocks have missed all of the outage, and leap during a restart. Or they have missed a part.
    for (counted_ms, restarts) in [(0, true), (60_000, false)] {
        let began = Some(MachineTime { boot: 1, uptime_ms: 0 });
        let mut calendar = Calendar::new(Some(SavedCalendar { time, at: None, latest_date_unix_ms: None }), began);
        let [slow, right] = [counted_ms, outage_ms].map(|ms| time.unix_ms + ms);
        calendar.compare(at(0), Some(slow..=slow));
        if restarts {
            calendar = Calendar::new(calendar.to_save(at(0)), began);
        }
        calendar.compare(at(1), Some(right..=right));
        calendar.hear(at(1), TrustedTime { unix_ms: right, ..time });
        assert!(calendar.due_unix_ms() < Some(slow));
    }
}

#[test]
fn a_saved_calendar_keeps_its_bytes() {
    let time = TrustedTime { unix_ms: 1, kept_ms: 2, ..TrustedTime::default() };
    let mut golden = oncekv_golden::Golden::default();
    golden.record(SavedCalendar { time, at: None, latest_date_unix_ms: None });
    let (time, at) = (TrustedTime { has_missed_outage: true, ..time }, Some(MachineTime { boot: 3, uptime_ms: 4 }));
    golden.record(SavedCalendar { time, at, latest_date_unix_ms: Some(5) });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_time_from_a_rebooted_peer_has_missed_the_outage_too() {
    let (now, right) = (Moment::default(), 9_000_000);
    let time = TrustedTime { unix_ms: 1_000_000, kept_ms: FIRST_KEPT_MS, ..TrustedTime::default() };
    let rebooted = |time| Calendar::new(Some(SavedCalendar { time, at: None, latest_date_unix_ms: None }), None);
    let mut calendar = rebooted(time);
    calendar.hear(now, rebooted(TrustedTime { kept_ms: time.kept_ms + 1, ..time }).trusted(now).unwrap());
    calendar.compare(now, Some(time.unix_ms..=time.unix_ms));
    calendar.hear(now, TrustedTime { unix_ms: right, ..time });
    calendar.compare(now, Some(right..=right));
    assert!(calendar.due_unix_ms() < Some(time.unix_ms));
}

#[test]
fn nor_does_it_if_its_own_clock_makes_most_leap() {
    let (now, time) =
        (Moment::default(), TrustedTime { unix_ms: 1_000_000, kept_ms: FIRST_KEPT_MS, ..TrustedTime::default() });
    let mut calendar = Calendar::new(Some(SavedCalendar { time, at: None, latest_date_unix_ms: None }), None);
    let [slow, right] = [60_000, 3_600_000].map(|ms| time.unix_ms + ms);
    calendar.compare(now, Some(slow..=slow));
    calendar.hear(now, TrustedTime { unix_ms: right, ..time });
    calendar.compare(now, Some(right..=right));
    assert!(calendar.due_unix_ms() < Some(slow));
}

#[test]
fn clocks_that_have_fallen_behind_in_small_steps_pass_for_no_outage() {
    let (at, right_ms) = (|seconds| Moment(Duration::from_secs(seconds)), 1_000_000);
    let mut calendar = Calendar::new(None, None);
    (0..=150).for_each(|second| calendar.compare(at(second), Some(right_ms + 600 * second..=right_ms + 600 * second)));
    let mut calendar = Calendar::new(calendar.to_save(at(150)), None);
    calendar.compare(at(0), Some(right_ms + 152_000..=right_ms + 152_000));
    calendar.accept(false).unwrap();
    assert_eq!(calendar.lag_seconds(), Some(60));
}

/// The clocks are right at first and at each acceptance.
#[test]
fn no_six_steps_reboots_and_acceptances_bring_it_past_a_date_early() {
    const HOUR_MS: u64 = 3_600_000;
    let clock_hours = [90, 99, 100, 103];
    for number in 0..9_u32.pow(6) {
        let (mut now, mut true_ms, mut hours) = (Moment::default(), 0, 100);
        let mut calendar = Calendar::new(None, None);
        calendar.compare(now, Some(hours * HOUR_MS..=hours * HOUR_MS));
        let mut slowest_hours = hours;
        for step in (0..6).map(|digit| (number / 9_u32.pow(digit) % 9) as usize) {
            if (4..8).contains(&step) {
                (calendar, now) = (Calendar::new(calendar.to_save(now), None), Moment::default());
                true_ms += 2 * HOUR_MS;
            }
            hours = if step == 8 { 100 } else { clock_hours[step % 4] };
            slowest_hours = slowest_hours.min(hours);
            calendar.compare(now, Some(true_ms + hours * HOUR_MS..=true_ms + hours * HOUR_MS));
            if step == 8 {
                calendar.accept(false).unwrap();
            }
            let unix_ms = calendar.trusted(now).unwrap().unix_ms;
            assert!(unix_ms <= true_ms + slowest_hours * HOUR_MS, "history {number}");
        }
    }
}

/// A known issue. Each node goes by the clocks of its own ranges' voters. One draws the calendar ahead, and the other sets it back.
#[test]
fn calendars_come_to_rest_though_their_clocks_are_half_a_second_apart() {
    let (mut calendars, mut saves) = ([None, None].map(|saved| Calendar::new(saved, None)), 0);
    for (second, own) in (0..120).flat_map(|second| [(second, 0), (second, 1)]) {
        let now = Moment(Duration::from_millis(1000 * second + 500 * own as u64));
        let clock = 1_000_000 + now.0.as_millis() as u64 - 500 * own as u64;
        calendars[own].compare(now, Some(clock..=clock));
        saves += u32::from(calendars[own].take_need_to_save() && second >= 60);
        // Whoever has kept it a moment longer is followed.
        let time = calendars[own].trusted(now).unwrap();
        calendars[1 - own].hear(now, TrustedTime { kept_ms: time.kept_ms + u64::from(own == 0), ..time });
    }
    assert!(saves == 0, "it was saved {saves} times in a minute");
}
