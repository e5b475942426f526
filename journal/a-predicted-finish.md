# A predicted finish for each batch

Carriers state the speed of their lanes, and a gateway predicts from that when a batch would be dispersed.
