package watch

// Notify wakes the receiver of signal, a channel with a capacity of 1, without
// blocking. Notifications that the receiver has not taken yet merge into one.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
