# Runs at full size

## The question
Do the budgets and the new relays carry Tallyway on 300 real brokers, and how far is Braid then from a skeleton with only the packets and fsyncs?

One machine cannot say. The simulator has 30 brokers and no cost of CPU. The machines' tunnels grow dearer with the number of machines that talk, so the skeleton's tail was 32 to 38 ms on 30 brokers, and 63 on 300. And 5e4459dc collapsed only at full size.
