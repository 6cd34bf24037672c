/*
 * A model of how three stores agree on their entries: election.rs, replica.rs and leader.rs in
 * src/store/copies. `./check` beside this file runs it with Spin.
 *
 * Stores restart at any moment and any number of times, and one at a time may come back with an
 * empty or old disk. Any call may be lost, and an update may arrive arbitrarily late. Votes come
 * one by one, but a lease is granted in one step.
 *
 * A table is a set of terms: each leader adds its own to what it inherits. So comparing two tables
 * as numbers compares their stamps. There is no clock: when a voter's lease or silence runs out, so
 * does every deadline that counted on it.
 */
#define STORES 3
#define ALL 7
#define HAS(set, member) ((set) >> (member) & 1)
#define ADD(set, member) set = set | 1 << (member)
#define REMOVE(set, member) set = set & ~(1 << (member))
#define IS_MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)
#define TERM_OF(table) (((table) >= 2) + ((table) >= 4) + ((table) >= 8))

/* `-DWITHOUT=NAME` removes one safeguard, and the check must then fail. */
#define BINDING 1
#define SILENCE 2
#define CATCHING_UP 3
#define RUN_IN_UPDATE 4
#define PROMISE_ON_DISK 5
#define NEWEST_WINS 6
#ifndef WITHOUT
#define WITHOUT 0
#endif

/* The replicas. The last three are sets of stores. */
byte held[STORES], promised[STORES];
byte bound, silent, current;

/* The candidates and leaders. One whose lease has lapsed may still count an acknowledgement. */
mtype = { following, standing, elected, leading, lapsed };
mtype role[STORES] = following;
byte term[STORES], table[STORES];
/* The voters that its deadline counts on, and those that were current or have acknowledged. */
byte voters[STORES], backers[STORES];

/* An update on its way, a copy of the first store's disk, and the store whose disk is bad. */
byte late_table, late_to;
byte backup_held, backup_promised;
byte damaged;

/* The terms whose changes are settled, and those whose changes a settled successor has not inherited. */
byte terms_used, settled, disowned;
hidden byte k;

#define MAY_VOTE(voter) (!HAS(silent, voter) && \
    (promised[voter] == term[me] || promised[voter] < term[me] && !HAS(bound, voter)))

inline step_down(store) {
    role[store] = following; term[store] = 0; table[store] = 0; voters[store] = 0; backers[store] = 0
}

/* Any term that nobody has used will do, so the trial vote and announcements are left out. */
inline stand(number) {
    d_step {
        role[me] == following && !HAS(silent, me) && !HAS(terms_used, number) ->
        ADD(terms_used, number); term[me] = number; role[me] = standing
    }
}

inline ask_for_vote(voter) {
    d_step {
        role[me] == standing && !HAS(voters[me], voter) && MAY_VOTE(voter) ->
        promised[voter] = term[me];
        table[me] = (held[voter] > table[me] -> held[voter] : table[me]);
        ADD(voters[me], voter); backers[me] = backers[me] | current & 1 << voter;
        if
        :: IS_MAJORITY(backers[me]) || voters[me] == ALL ->
            if
            :: TERM_OF(held[me]) < term[me] && (held[me] >= table[me] || WITHOUT == NEWEST_WINS) ->
                table[me] = held[me] | 1 << term[me]; backers[me] = 0; role[me] = elected
            :: else -> step_down(me)
            fi
        :: else
        fi
    }
}

inline take_lease(from) {
    d_step {
        (role[me] == elected || role[me] == leading) && (from == ALL || IS_MAJORITY(from & current)) &&
        (!HAS(from, 0) || MAY_VOTE(0)) && (!HAS(from, 1) || MAY_VOTE(1)) && (!HAS(from, 2) || MAY_VOTE(2)) ->
        for (k : 0 .. STORES - 1) { promised[k] = (HAS(from, k) -> term[me] : promised[k]) };
        bound = (WITHOUT == BINDING -> 0 : bound | from); voters[me] = from; role[me] = leading
    }
}

inline take_update(store, update) {
    if
    :: TERM_OF(update) >= promised[store] ->
        held[store] = update; promised[store] = TERM_OF(update);
        ADD(current, store); REMOVE(damaged, store);
        for (k : 0 .. STORES - 1) {
            if :: term[k] == TERM_OF(update) -> ADD(backers[k], store) :: else fi;
            if
            :: role[k] != standing && IS_MAJORITY(backers[k]) ->
                settled = settled | table[k]; backers[k] = ALL;
                disowned = disowned | ((1 << term[k]) - 1) & ~table[k]
            :: else
            fi
        };
        skip
    :: else
    fi
}

inline restart() {
    step_down(me); REMOVE(bound, me);
    if :: WITHOUT != CATCHING_UP -> REMOVE(current, me) :: else fi;
    if :: WITHOUT != SILENCE -> ADD(silent, me) :: else fi;
    if :: WITHOUT == PROMISE_ON_DISK -> promised[me] = TERM_OF(held[me]) :: else fi;
    if :: WITHOUT != RUN_IN_UPDATE && late_to == me -> late_table = 0; late_to = 0 :: else fi
}

inline send_update(store) {
    if
    :: d_step { role[me] == leading && !HAS(silent, store) -> take_update(store, table[me]) }
    :: d_step { role[me] == leading && !HAS(silent, store) -> late_table = table[me]; late_to = store }
    fi
}

active [STORES] proctype member() {
    byte me = _pid;
end:
    do
    :: stand(1) :: stand(2) :: stand(3)
    :: ask_for_vote(0) :: ask_for_vote(1) :: ask_for_vote(2)
    :: take_lease(3) :: take_lease(5) :: take_lease(6) :: take_lease(ALL)
    :: send_update(0) :: send_update(1) :: send_update(2)
    :: d_step { role[me] != following -> step_down(me) }
    /* A candidate first waits, with no deadline, for votes to be saved. Then it counts them anew. */
    :: d_step { role[me] == standing -> table[me] = 0; voters[me] = 0; backers[me] = 0 }
    :: d_step {
        late_table && late_to == me && !HAS(silent, me) ->
        take_update(me, late_table); late_table = 0; late_to = 0
    }
    :: d_step {
        HAS(bound | silent, me) ->
        for (k : 0 .. STORES - 1) {
            if
            :: HAS(voters[k], me) && role[k] == leading -> role[k] = lapsed; voters[k] = 0
            /* A vote without a lease is forgotten only in a restart. */
            :: HAS(voters[k], me) && role[k] != leading && HAS(silent, me) -> step_down(k)
            :: else
            fi
        };
        REMOVE(bound, me); REMOVE(silent, me)
    }
    :: d_step { restart() }
    :: d_step { !(damaged & ~(1 << me)) -> held[me] = 0; promised[me] = 0; ADD(damaged, me); restart() }
    /* The stores are alike, so it is enough that the first has a backup. */
    :: d_step { me == 0 -> backup_held = held[me]; backup_promised = promised[me] }
    :: d_step {
        me == 0 && !(damaged & ~1) ->
        held[me] = backup_held; promised[me] = backup_promised; ADD(damaged, me); restart()
    }
    /* A leader answers from its table alone, so it must be the only one, and hold all that is settled. */
    :: d_step {
        role[me] == leading ->
        assert(role[(me + 1) % STORES] != leading);
        assert((table[me] & settled) == settled);
        /* A disowned change is sent again, so it must never come back. */
        assert(!(table[me] & disowned))
    }
    od
}
